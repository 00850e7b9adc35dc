# A fourth look at the translator: all that lies between a guest's instruction and the host's

`ninja` was to reach 3.5 times qemu-user's speed and `single`'s xz 2, and `build`'s CPU is half of the project's number. The [third look](translator-third-look.md) had found little in generated code, so
this one began with the whole host. **`ninja` reaches the bar only in its second run, xz misses it, and `build` costs what it did.**

The hosts are virtual AMD EPYC (Zen 5) with no hardware counters, so stalls and misses could not be counted. One of them ran the same compiles 2.5 times as fast in one hour as in another, as a random load from 16 MiB took
14 ns or 160 to 200. So variants ran side by side unless said. Tuning was on Lua, on Google's `benchmark` and `googletest`, and on a text and a program for the compressors.

## Where the CPU goes
| % of the host's busy samples, with translations on disk | `build`, an eighth, on 32 kernels: before | after | twelve C++ compiles on 16: before | after |
|---|--:|--:|--:|--:|
| generated code | 70.7 | 69.9 | 81.0 | 69.2 |
| windows on memory: the host's faults, filling, hiding | 5.1 | 4.6 | 4.2 | about 2 |
| backing, zeroing and freeing frames | 1.3 | 1.5 | 3.4 | 10.6 |
| finding entries, and the interpreter | 1.6 | 1.6 | 1.2 | 1.0 |
| samples, translating, loading translations | 1.8 | 1.7 | | |
| the kernel: calls, faults, exec, the rest | 3.7 | 3.8 | 2.3 | 2.1 |
| checkpoints | 0.7 | 0.5 | 0.4 | 6.3 |
| the instance's loop | 3.8 | 3.7 | 0.9 | 2.3 |
| Go's monitor thread and scheduler | 3.6 | 4.3 | 1.6 | 1.9 |

Before is about 4537105 and after 8b954d3, between which checkpoints changed too. Generated code took 14.8 and 14.6 s of the C++ runs, which took 18.3 and 21.1 s in all. In `cc1`'s code, 63% of the samples
are in the hottest 512 KiB and 3% outside the traces; 30% follow a load of the guest's, 13% a use of a register that lives in memory, and 9% a test of a base.

| host instructions for a guest's, by [stepping](experiments/host-instructions/step.c) through 350 to 680 bursts | before | after |
|---|--:|--:|
| `cc1` | 1.92 | 1.90 |
| `cc1plus` | 1.93 | 1.91 |
| clang 19 | 1.92 | 1.92 |
| rustc | 1.97 | 1.92 |
| `go build`, with its compiler | 2.07 | 2.03 |

The one change to generated code that stayed saves an instruction in each call. Little more can go, because all registers must be exact at every return, backward branch and fault.

## Huge pages from the start
Huge pages had lost twice, each time by collapsing a block that was already full, which pays for small pages and then copies them. A small C program showed the other way. A small page of a memory file costs 3.4 µs
to back and 1.3 to unmap and free, and one in a block that is collapsed while empty costs 0.4 in all. So the kernel now gives a heap 2 MiB at once when the guest has filled the 2 MiB beside (`vm/huge.go`), and the core
has the host make that one page (`riscv/huge.go`). With a store allowed at a load's fault, a C++ compile takes 1,140 of the host's faults for 1,516, and a C one 700 for 787.

| time against small pages, on one kernel, median of 4 | C | C++ | xz |
|---|--:|--:|--:|
| a kernel keeps its empty huge blocks | 0.97 | 1.01 | 0.96 |
| it gives them back at once (kept) | 0.98 | 0.94 | |
| the same, in an hour when the host was quiet | 0.99 | | |

On whole chips, turning off only the host's huge pages made the C++ compiles 1 to 7% dearer (9 runs), and `build` from 3% cheaper to 1% dearer (14 runs).

**It can lose.** These machines give free memory back to their hypervisor in huge pieces, and its first touch then costs up to 9 µs for 4 KiB. Huge pages come from just that memory. That is the 10.6% in the first
table, where the chip ran alone on an idle machine. Giving a block back at once lets the next compiler have it while it is still backed.

## The first run
With no translations on disk, 26 compilers on 32 cores waited 0.31 s for `cc1plus` to be translated and 0.47 s for that to be written. The write was mostly the first touch of memory, on one core. Now all cores ask for
the memory first (`jit/back.go`), and on a loaded host the write took 0.04 to 0.12 s where it had taken 0.05 to 0.34. We could not show that the translation got quicker.

Compilers that start together had each checked the same large files, for about 2% of a short build. Now one does, and the others wait for its receipt. And a window whose very first change was preempted could be charged
for that, and closed, so that `cc1plus` was translated a second time for the TLB. We saw that second translation in two runs before that charge was bounded, and not in the run that we logged after.
rustc still lost its window while it was being linked, at 670d80e.

The C++ compiles, from no translations, take 0.94 to 0.96 of the CPU (3 runs).

## What lost
| | commit | time |
|---|---|---|
| A register for the window's base. A load through GS takes 5 cycles and not 4 | f007730 | 1.00 for C and 1.01 for C++; 1.02 for C on the quiet host |
| Knowing across labels which bases have been tested: a seventh fewer tests, and 1.89 instructions for 1.94 | 670d80e | 0.99 to 1.00 for C, C++ and xz. No tests at all would give 0.95 to 0.97 |
| A third layout, from more samples. That commit is a reconstruction | eb107d9 | 0.97 once it is made, but five builds of 88 billion instructions took 107 s for 104 |
| Sampling traced code about ten times more seldom | 5d2f0c4 | 1.06 for `build`, in its fourth to seventh runs at an eighth |

**The wrong guess** was the last. The samples cost the same in all however they are spread, and meanwhile the worse traces run. It was found only by running `build` side by side with the old code many times.
The last layout is still for ever.

## The figures that judge
On 32 cores with 256 kernels, at 38e05d8, which had that mistake. They were not taken again after it was mended.

| times qemu-user | bar | first, with no translations on disk | again |
|---|--:|---|---|
| `ninja`, before (4702047, 4537105) | | 3.00, 3.03 | 2.97, 3.43 |
| `ninja`, with only huge pages, receipts and smaller checkpoints | | 3.12 | 3.43 |
| `ninja` | 3.5 | **3.00, 3.34, 2.81** | 3.87, 4.25, 3.95 |
| `single`'s xz | 2 | **1.55** | **1.37** |

Why the first run of `ninja` did not gain is not known. Its time is that of its longest compile, which meets the first translation, all the sampling, and memory that nobody has touched.

On 6 MB of text the host's own xz took 3.9 s, qemu-user 8.1, and one kernel 6.1. So the bar is the host's own speed. More than a third of the samples in its generated code follow three loads that miss the caches.

`build` on 32 cores took 230, 198, 194 and 225 s of CPU before, and 230, 204, 225 and 255 with the mistake, in turn on a host that was slowing. Once that was mended, an eighth of it took 0.99 to 1.01 of the old CPU (4 runs).

## Left for the instance
Turns of 200 ms for 25 took 3 to 4% off builds of Lua on 32 cores (2 runs). Go's monitor thread polls every 20 µs again whenever it is woken; a slack of 5 ms on its timer removed its share, but needs `CAP_SYS_NICE`.
