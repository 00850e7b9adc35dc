# A fifth look at the translator: overlays, and a second convention

Two bars were left after the [fourth look](translator-fourth-look.md): `ninja` at 3.5 times qemu-user's speed with no translations on disk, and `single`'s xz at 2.
**`ninja`'s first run is about 8% quicker, and met its bar in two runs of five. xz did not move.** Go's compiler gained most, and the largest gain for `workday` was not in the translator at all.

The hosts are virtual AMD EPYC (Zen 5) with no hardware counters, and crowded. Unless said, variants ran side by side on one core with the same samples, and a figure is the median and range of 4 to 8 ratios of CPU time.
Two copies of one variant gave 1.00 (0.99 to 1.01). Tuning was on Lua, `googletest`, Go's library, and text from SQLite and CMake for xz.

## The first run
A log of the translations in one `ninja` on 16 cores, which took 9.9 s and then 7.6, showed what the fourth look had not found.

| s | |
|---|---|
| 0.7 to 1.0 | the compilers wait for `cc1plus` to be translated |
| 1.6 | there are enough samples for traces. All compilers started together, so these are of the parser |
| 1.6 to 3.1 | the samples are counted, and all 34 MB are translated again, on cores that the compilers want |
| 3.1 to the end | the longest compile runs the optimiser, which has no traces and is sampled all the time |

Code without traces takes 1.13 times as long (1.12 to 1.18). More generations would help, but each cost as much as the first.

| a cheaper generation | |
|---|---|
| **An overlay:** only the traces, and then a copy of the first generation in which their labels are overwritten with jumps ([overlay.go](../internal/riscv/jit/overlay.go)) | built |
| The traces in a file of their own, which the first generation reaches through a stub for each function | not built: every call would pay a jump until there are traces, and so for ever in a small program |
| Patching each process's private mapping | not built: tens of thousands of labels, so thousands of copied pages in each instance |
| Counters in the first generation, and no samples | not built: a branch's bias would be fixed by the first phase that made it hot |

An overlay for `cc1plus` is 16 MB and 55,000 jumps. Its code is 1.015 times as slow as a whole translation (1.01 to 1.02; 1.013 for C++), since a way back from old code touches one more line. So the last generation is still whole, and
two overlays come before it. A small table in front of the map counts the samples. Traced code is sampled half as often, which the fourth look could not afford, because the traces that run meanwhile are now good.
Samples go into one file, in batches a quarter as large: a linker on many kernels had seldom filled one. And a library that waits in a window is no longer translated for the TLB as well.

| `googletest` on 256 kernels and 16 cores, from no translations, two runs each in turn | before | overlays | and half the samples (kept) |
|---|--:|--:|--:|
| the first traces are ready, s | 2.7, 2.6 | 1.7, 1.3 | 1.5, 1.3 |
| the second | 11.9, 10.1 | 4.4, 2.9 | 3.4, 3.1 |
| the first build, s | 7.4, 6.2 | 7.3, 5.3 | 6.4, 5.6 |
| its CPU, s | 93, 73 | 83, 62 | 72, 66 |
| the second build, s | 5.5, 4.8 | 5.4, 4.6 | 4.5, 4.5 |

The host sped up during those six runs, which favours the later columns. Side by side, five small C++ builds from cold took 131, 127 and 125 s of CPU, and six of Lua 157, 155 and 151; the third variant there took a third of the samples, not a half.

Decoding through a memo, with a smaller table for the planner, took only a tenth off a translation. We had guessed a quarter. The rest of its profile is flat, and an operand small enough for Go to keep in
registers gained nothing. A third of the interpreter's time in samples is misses on its memo, but reading that through before each burst saved only 6% of their cost (one pair), and was dropped.

## Go's registers
The eleven resident registers were chosen on `cc1`, and nobody had counted for other compilers' code.

| uses of registers that live in memory, in 100 instructions | `cc1` | `cc1plus` | clang | LLVM | rustc | Go's compiler |
|---|--:|--:|--:|--:|--:|--:|
| as it was | 27 | 28 | 27 | 25 | 33 | **73** |
| with the best eleven for that text | 27 | 28 | 25 | 25 | 33 | 34 |

Go allocates from t0 up, so its three busiest registers but SP were in memory. A set for each text would need a jump cache for each, and only Go would gain. So there are two
[conventions](../internal/riscv/jit/convention.go), and the sweep chooses by what the text names. A small `go build` takes 0.90 and 0.94 of the CPU, with all that is not generated code (two pairs).

| host instructions for a guest's, by [stepping](experiments/host-instructions/step.c) through 70 to 380 bursts | before | after |
|---|--:|--:|
| `cc1` | 1.94 | 1.92 |
| `cc1plus` | 1.94 | 1.93 |
| clang 19 | 1.92 | 1.94 |
| rustc | 1.91 | 1.92 |
| `go build`, with its compiler | 2.12 | **1.73** |

"Before" is the same code with the second convention turned off. Only the last row has changed: the rest show the noise.

## What lost
| | commit | C | others |
|---|---|---|---|
| A prefetch as soon as an address is formed, where branches that go both ways lie before its load | 89c567a | 1.00 | C++ 1.00; xz 0.98, and 0.98 to 0.99 on an input that misses the caches more |
| Traces by function, each after its usual caller | 7376d51 | 1.00 (0.99 to 1.01) | |
| No trace joins blocks whose heat differs eightfold | the same | 1.01 | |
| A register that lives in memory is read from any that still holds it, across loads and stores too | 1023c5a | 0.99 (0.98 to 1.00) | xz 1.00 |

Even samples of the very files that are then compiled give only 0.98 (0.97 to 0.99). A C compile leaves generated code once in 170,000 instructions, and finding entries and interpreting are about 1% of it.
So **`build`'s steady state gained nothing here,** and we know of nothing in generated code that would give it more than 1 or 2%.

## Go's monitor thread
The fourth look left this. In a `workday` on 32 kernels and 4 cores it was nearly 5% of all busy samples, and the builds have less than half of those. It polls fifty times in quick succession after every system call that blocks.

| | |
|---|---|
| A timer slack of 2 ms for the whole process, inherited from its starter | 0.6% (one run), with no privilege. Not kept: the runtime's other threads sleep for 3 µs before they take over a goroutine, and that would be 2 ms too. We did not measure the harm |
| **The same for the monitor alone** ([monitor.go](../internal/replication/instance/monitor.go)) | kept. It needs `CAP_SYS_NICE`, and without that nothing changes |

| in turn, on 4 cores | before | after |
|---|---|---|
| the monitor's share of `workday`, % | 4.6, 4.7, 4.7 | 1.0, 0.9, 1.0 |
| the share of generated code, % | 44, 45, 44 | 49, 50, 42 |
| thousand jobs an hour, from only one or two builds | 10.1, 14.4, 14.6 | 16.1, 21.2, 11.9 |
| p99 of the worst kind of call, ms | 192, 138, 154 | 125, 131, 127 |
| `day`'s CPU with `crash`; with `power`, s (one run each) | 15.8; 17.9 | 14.2; 15.7 |

## xz is missed
Two designs missed it: [huge pages from the start](translator-fourth-look.md#huge-pages-from-the-start), and the prefetches. The profile says why. Two thirds of the time in generated code is the match finder's walk down a tree, and more than half of
that follows three loads: a byte of the text, and a node's left or right child. The prefetch did go where it was meant to, and the wait for the node stayed. Each node's address is in the one before, so the misses cannot overlap.

| CPU s, side by side on one core, twice; 7 MB of shuffled words | |
|---|--:|
| qemu-user | 17.9, 19.4 |
| **half of that, which is the bar** | **9.0, 9.7** |
| the host's own xz | 12.2, 12.9 |
| the same, with huge pages for its heap | 9.6, 9.7 |
| one kernel | 15.8, 15.5 |
| with prefetches | 15.6, 15.2 |

All but 4 MB of the guest's heap was mapped with huge pages. So on such input the bar is native code with huge pages, and no checkpoints.

## The figures that judge
cb74dfa and the new code took turns. Both chips had 256 kernels. The new code has other changes too, to checkpoints and to huge pages, but not the monitor's slack.

| times qemu-user | bar | cb74dfa | new |
|---|--:|---|---|
| `ninja` on 16 cores, at e8a2bfb: with no translations on disk | 3.5 | 3.18, 3.35, 3.46 | **3.62, 3.37, 3.38** |
| its seconds; qemu-user took 30.0 to 33.4 | | 10.3, 9.26, 9.67 | 8.73, 8.90, 9.28 |
| again | | 3.76, 3.89, 4.38 | 4.10, 3.95, 3.76 |
| `single`'s xz on 4 cores, at 991e814: first | 2 | 1.22, 1.32, 1.50 | **1.35, 1.32, 1.35** |
| again | | 1.30, 1.35, 1.52 | 1.35, 1.35, 1.46 |

Two more runs of `ninja` at b8b61e6, which has the slack, gave **3.57 and 3.09** from cold, and 4.22 and 3.63 again. The other 16 cores of that machine were busy in all of these, and it was not run on 32.

So two designs have missed `ninja`'s bar from cold: [backing the translation's memory on all cores, with huge pages for heaps](translator-fourth-look.md#the-first-run), and overlays.
A cold build of `googletest` now spends 57% of its CPU in generated code, 7% translating, 7% on checkpoints, 5% on samples, 4% backing frames and 2% interpreting. The other 18% are the kernels and instances, with the start of the chip.
