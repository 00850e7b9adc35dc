# A third look at the translator

A build beside the typical day has half the host, so every percent of a compile counts. We expected tens of percent from better code. There were
one or two, and a few more in the windows. [translator.md](translator.md) and [windows-on-memory.md](windows-on-memory.md) have what came before.

The host is a virtual AMD EPYC (Zen 5) without hardware counters, whose speed drifts by half within a minute. So all variants of a comparison ran at the
same time on one core, with the same samples, and figures are medians of 4 to 12 such ratios of CPU time. Two copies of one variant mostly agree within 1%, but
differed by up to 2%, so a single figure that near to 1 proves little. The work is `gcc -O2` on two files of Lua that were not sampled, `g++ -O2` on a page of templates, and bzip2 and gzip on a
program. xz, on the same kind of input, was only measured.

## Host instructions for a guest instruction
A debugger stopped an instance at random times, stepped through up to 300 of the host's instructions, and read the guest's ticks off the register that counts them. So the
mix is weighted by time. Each figure is from 100 to 340 such bursts, and is good to about 0.04. So nothing changed: what was kept
saves waiting, not instructions. "Before" is the same build with promotion turned off.

| | before | after |
|---|---|---|
| `cc1` | 1.88 | 1.91 |
| `cc1plus` | 1.97 | 1.93 |
| clang 19 | 1.92 | 1.94 |
| rustc | 1.96 | 1.97 |
| `go build`, with its compiler | 2.08 | 2.11 |

Of the 192 for each hundred in a longer run of `cc1`, 37 are the guest's loads and stores, 25 move or use registers that live in memory, 24 test bases against the window, and 11 count ticks.

## In all
`build` at a quarter of its size, on 32 kernels and four cores, takes **0.95** of the CPU (0.94 to 0.97, five runs of 6071837 and 814d21f side by side).
`single`'s xz did not move: 14.0 s for 14.2, which is 1.2 times qemu-user's speed (one run each). `ninja` was run only once, on eight shared cores and with the code of 6d9e190
but for its huge pages: 2.8 times qemu-user's speed at first, and 4.0 again. That says little of 32 cores, where its longest compile decides.

## Why better code gains so little
| bounds, on `cc1` | time |
|---|---|
| no tests of bases: 12% fewer instructions, 9% fewer bytes | 0.97 |
| four bytes of no-op before every access: about 19% more of both | 1.04 |

So a tenth of the code is worth 2 or 3%. A compiler waits for data, as it does natively: 36% of the samples in `cc1`'s code follow a load from the guest's memory, and 48% in `cc1plus`'s.
Translations were already mapped with huge pages. That made fusing more pairs and dropping sign extensions, each under 2% of the instructions, not worth building.

## What was kept
| | C | C++ |
|---|---|---|
| promoted jumps (`promote.go`). 3.5 to 3.8% of the samples had been waiting for the jump cache | 0.98 | 0.99 |
| the count in 32 bits of a register that needs no prefix | 0.98, 1.00 | 0.99 |
| the first three changes below, on four kernels (xz: 0.96) | 0.94 | 0.98 |

- **A checkpoint protects a window, and no longer empties it.** Taking a page out and putting it back costs 1.0 µs, and protecting it and allowing it again 0.3.
- **A range of 32 pages that is being written in any order gets all its frames.** A hash table from `calloc` had taken two faults and four calls for each page. With a threshold
  of four pages (as in the table) the host's faults went from 982 to 678 for C, and from 2,856 to 1,728 for C++. It is now six, so that a sparse program grows about fivefold at most, as before.
- **New frames are backed by a write to their file**, 2.3 µs a page against 3.4 for faults.
- A block that has filled is no longer mapped a second time. Whole blocks had been 21,000 of the 46,000 pages that the C++ compile mapped for writing.

## What lost
All but the last two are in 6d9e190, and the last is 8099678.

| | C | C++ | others |
|---|---|---|---|
| huge pages for a view that fills its blocks, collapsed in the background | 1.00, 1.01 | 1.07, 1.08 | xz 1.00 |
| conditional moves for short branches that go both ways | 1.00 | | bzip2 1.00, gzip 0.99 |
| duplicating the tail of a trace for its rare ways in, meant for the 8% of time in untraced code | 1.00 | | 1.00 |
| both, and counting in line before any exit that is taken once in 256 times | 0.99, 1.00 | 1.00, 1.00 | xz 1.00 |
| a prefetch of a lukewarm callee's code | 1.01 | | 1.00 |
| reading a register that lives in memory from the scratch register that still holds it | 0.99, 1.00 | 1.00 | 1.00 |

A small C program had promised much from huge pages: 1.4 µs to back a page against 4.1, and 25 ns for a random load against 240. But that was with memory which the
virtual machine had just used. With any other, backing took 12.7 µs and the load 208 ns. Our first trial also had windows that were not aligned, and so could not have gained.

## What is left
On four kernels a C++ compile of three seconds spends 8% of its CPU writing checkpoints, during which it waits, and 7% sending them. xz spends a little less. How often
they are taken follows from how soon a take-over must end, so it was left. On 6 MB, native xz took 4.2 s and qemu-user 9.3: twice qemu-user's speed is nearly the host's own.
