# A sixth look at the translator: the same ideas on a Xeon

Generated code is 72 to 77% of a C build's CPU. The [third](translator-third-look.md), [fourth](translator-fourth-look.md) and [fifth](translator-fifth-look.md) looks found nothing more in it, but all were on AMD's Zen 5.
On a virtual Emerald Rapids, three changes that had lost there take **0.96 of the time** together, on C and C++ that they were not chosen on. They were not timed on AMD again, where each had been within 2% of no change.

## Method
Variants ran at once, each on one kernel and one of 8 cores, and changed cores every 100 ms. All had the same samples, and compiled seven files of Lua with `gcc -O2`, to the same bytes.
A figure is the samples of `perf` in generated code, against the old code's in the same run. Runs of one variant differ by about 1.5%. Lua is also what the samples came from.

| cycles, in a loop of one instruction | plain | through GS |
|---|--:|--:|
| a load that follows a pointer | 5 | 7 |

In `cc1`, 28% of the samples follow such a load. A third are outside the hottest megabyte of traces.

| variant | time |
|---|---|
| *bound:* no tests of bases | 0.94 |
| *cost:* one resident register fewer | 1.03 |
| the window's base in that register, as in f007730 | 0.97 |
| **the base in rax,** which costs no resident register ([emit_window.go](../internal/riscv/jit/emit_window.go)), and zero stored as an immediate | 0.97, 0.98, 0.96 |
| **no trace joins blocks whose heat differs eightfold,** by itself | 0.97 |
| those two | 0.94, 0.96, 0.96, 0.96 |
| **and ports count on tested bases** ([bounds_flow.go](../internal/riscv/jit/bounds_flow.go)) | 0.95, 0.94 |

Four copies of each then gave 0.964 for six files of libyaml, and 0.961 for three of Ninja. A whole batch of builds took only 2% less CPU, in one pair of profiles.

## What lost
The code is in [two patches](experiments/translator-sixth-look).

| | time | against |
|---|---|---|
| a test of a base that jumps forward, in case the host guesses backward jumps to be taken | 1.01 | 1 |
| prefetches of a lukewarm trace's lines and callees | 1.01 | 1 |
| traces by function, after their callers | 1.00; 0.97 | 1; 0.96 |
| heat that differs fourfold; 32-fold | 0.97; 0.96 | 0.94 |
| classes of heat that differ fourfold, not eightfold | 0.99 | 0.96 |
| an edge is rare from one in 128, not 32 | 0.97 | 0.96 |
| saved registers copied in pairs, through a vector register | 0.96, 0.97 | 0.97 |
| that again, on the final code: libyaml; Ninja | 1.00; 0.99 | 1 |
| a shift fused with the addition or the shift that follows: libyaml; Ninja | 1.01; 0.98 | 1 |
| a return that its caller checks, with nothing pushed | half a cycle for each call, in a loop | not built |
| a window at address 0 | Go's own program lies where `cc1` does | not built |

**Mistakes.** The entrance of a port used rax as scratch, from before that held the base, and the first compile crashed. And the flow of tested bases went over all edges until nothing changed,
which took 1.3 s of one core for `cc1plus`. It now goes from each change to its neighbours.
Worst, that entrance predated the second convention, and tested the wrong registers in Go's programs, so a wild pointer could reach the host's memory. The usual 30 seeds of the comparison
with the interpreter missed it, and 2 of 250 more found it. A test now has both conventions, and 900 further seeds pass.
