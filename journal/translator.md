# The translator, bottleneck by bottleneck

All figures are from one 32-core virtual machine with no hardware counters, shared with other work at load averages from 10 to
3,000. So they are CPU seconds, and only those in one table or sentence are comparable. Unless it says otherwise the work is
Debian's riscv64 `cc1 -O2` (GCC 14) on Lua's preprocessed `lapi.c`: 2.35 billion instructions, run on the core alone through a
throwaway shim for system calls, with the output checked against qemu-user's. "Native" is the x86-64 cross compiler of GCC 12 on
the same file, which is not the same program. Where runs are called paired, all variants shared one host CPU at the same time.

| step | commit | against native |
|---|---|---|
| qemu-user 7.2 (one run) | | 16 |
| the interpreter (one run) | 9a9dab2 | about 110 |
| whole texts translated, software TLB | 0e8b72e | 3.3 |
| traces from samples | 3dff207 | 2.8 to 3.1 |
| windows | 3dff207 | 2.0 to 2.2 |

Sharing translations is in [shared-translations.md](shared-translations.md), and windows are in [windows-on-memory.md](windows-on-memory.md).

## What was decided before measuring
**Generated code does only the common case.** On anything else it leaves exact registers, and the interpreter runs to the next
jump. So there is one implementation of every trap and of every rare case, and a failed check needs a stub of ten bytes.
Stopping places work the same way: generated code may leave too early, and the interpreter decides.

**The interpreter remembers instructions by their bits, not by address.** It fetches each one from memory, so the reference has
no invalidation to get wrong. It is slow for that, 57 million instructions a second on `cc1`, below the 100 to 300 expected.
It was left so: it takes 3% of a build.

**The TLB has a million entries**, indexed by bits 12 to 31, and the host backs only those in use. A compile asks the kernel for
14,000 pages in all, so a miss can afford to return to Go. Pages a multiple of 4 GiB apart evict each other, and nothing softens that.

**Calls are the host's calls**, checked against the guest's return address. Eleven guest registers stay in host registers.

## 1. Fetching instructions
The first profile was flat: half the time was spread over more than 1,000 stretches of 512 bytes, and translation had made 34 MB of
text into 236 MB. So cores now interpret a short burst now and then, and what they see is translated again as traces, packed by heat.
Trained on eight other files of Lua, the median of 24 runs went from 1.60 to 1.37 s (native: 0.48). A gain of 25 to 35% had been guessed.
With windows it is still worth about as much: without samples the time is 1.14 times as long (1.11 to 1.18, 8 paired runs).

| variant, 8 paired runs | time, median and range |
|---|---|
| as chosen: an edge is seldom below 1 in 32, and heat goes in classes of 8 to 1 | 1 |
| an exit is seldom below 1 in 8 | 1.00 (0.98 to 1.08) |
| an entry is seldom below 1 in 6, so more code is there twice | 1.06 (1.03 to 1.15) |
| every sampled entry ends a region | 1.04 (0.98 to 1.07) |
| traces in order of address only | 1.04 (0.97 to 1.08) |

Samples cost about 10% of a run until the first layout (1 instruction in 512), an eighth as many are taken until the second, and then
none. The second layout is for ever: a host that later uses a program very differently keeps a poor one until its cache is emptied.

## 2. Looking at the TLB
In the hot traces most bytes were now looks at the TLB, 34 bytes each, though neighbouring accesses already shared one. No shorter
sequence was found that tests the page, the crossing into the next, and the upper bits. Windows remove them instead.

## 3. Small things
Of 100 sampled instructions, 34 load or store (16 of them on the stack), 16 branch, and 1.7 call. They name a5 41 times, a4 23, sp 21,
a0 14, a3 13, s0 10, s1 7.7, ra 7.3, a1 6.6, a2 6.5, s2 5.7 and s3 4.2, so ra took the place of s3. Of 80,000 exits, 57,000 were misses in a
jump cache of 4,096 entries, for at most 13,400 targets, so it became four times bigger. The test of a base went from ten bytes and a stub
to six. Together these gave 3% (0.5 to 8%, 8 paired runs).

Then three upper bounds, taken by leaving code out whether or not that is right, all came to nothing (16 paired runs):

| | time, median and range |
|---|---|
| no counting of ticks at forward branches and labels | 1.02 (0.95 to 1.08) |
| no tests of bases against the window | 1.01 (0.90 to 1.06) |
| returns inline, not through one routine | 1.00 (0.97 to 1.03) |

An earlier, quieter run had put the tests of bases at 6% when they were ten bytes long. Work on generated code stopped here, until section 5.

## 4. Floating point
The host does what rounds to nearest, and its sticky flags count as part of FCSR. A kernel of matrix products and calls to libm took
5.0 s against qemu-user's 15.0 and 0.28 native. It left generated code ten million times, for the static roundings in `floor` and
`round`, and cleared the host's flags at each entry. With those roundings generated, and the flags cleared only if FCSR lacks one, it takes
2.4 s.

## 5. A second look, on another processor
These are from an Intel Xeon (Emerald Rapids), on two cores that nothing else used, of a busy machine. The work is `cc1 -O2` on `lparser.c`, 2.8 billion
instructions, in a whole `rookery run`, so generated code is three quarters of the time. Most pairs agree within 2%, but **the same comparison in another sitting moved
by up to 10%**, for no reason that we found. Only the rows marked † were repeated in other sittings.

| bounds, by leaving out what is needed | time, median of 6 to 10 runs |
|---|---|
| no tests of bases | 0.95 |
| no counting at forward branches and labels | 0.98 |
| both | 0.92 |
| a register for the window's base, in place of GS and of one resident register † | 0.99, 1.00 |
| ten resident registers † | 1.05, 1.00 |
| a quarter of the samples; a sixteenth † | 1.08, 1.04; 1.14, 1.04 |

A load through GS takes 7 cycles there and not 5, so we had guessed 8% for the register. It was not kept. Fewer samples clearly cost, so the last
layout now uses the samples of the first as well.

| kept | `cc1` | others |
|---|---|---|
| returns and indirect calls inline, short jumps, no second load of what was just stored, no test of a base that is small or near a tested one | 0.97 | |
| zones: a nest of loops without calls chooses its own registers; and 13 floating-point registers mirrored | 1.00 | xz 0.94, floating point 0.74, Lua 1.00 |
| ports: a jump between traces need not count † | 0.98 to 1.00, six times | |
| all of that, with the [changes to windows](windows-on-memory.md#frames-by-address) † | 0.95 to 0.96, three times | xz 0.79, floating point 0.77, Lua 0.97 |

So a compiler gains little from better code: it runs 3.5 billion guest instructions a second already.
The random programs found one bug at once: an inline return compares RA unmasked, and 1 matched the entry at the bottom of the stack of calls.

Two things outside the core were worth as much to a build. The balancer moved a compiler with its 20 MB when `make` woke beside it: one build of Lua
on two cores moved 23,018 pages and took 10.1 and 10.5 s, and then 2,533 and 8.6 and 8.9 s. And [copying back](taking-folders-in.md) waited for the chip's logs.
Two guesses failed. Slices of 40 ms on the host changed nothing (0.98 against 0.97 s). And in a model of `build` with measured jobs, giving old
jobs more of a core shortened the tail by at most 1%, so that was not built.

## Other programs, one run each, heavily shared
| | native | qemu-user | as a text | as mutable code |
|---|---|---|---|---|
| a Lua script | 1.1 s | 7.7 | 1.5 | 3.0 |
| `xz -T1` on 6 MB | 3.7 s | 8.4 | 7.0 (wall) | |

## How it is checked
The interpreter is compared with qemu-user on 500 random cases of each operation but the jumps, the traps and Zicond. That found one
difference, and it is qemu-user 7.2's: `ctzw` of a zero word counts on into the upper half. The translator is compared with the
interpreter on every operation alone, and on random programs with random samples, budgets, remappings and stores to their own code, with and
without a window.
