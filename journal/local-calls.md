# Local calls with cold caches

Nine in ten of the day's changes send no message. In a profile of the day at a quarter of its size (64 kernels on 8 virtual AMD cores), those and the
core took about 28% of the host's time, or 5 µs a change. An instance wakes for about one burst of 32 changes.

`BenchmarkBursts` runs such bursts on bare kernels. With one process a change took 1.4 µs. With 128 kernels of 156 processes in turn, where the data is cold
but the code is not, it took 2.3. **We had guessed that the day's 5 µs were nearly all misses on data. About half is what that benchmark lacks:** cold code,
and a processor whose TLB and branch predictors have served other processes. So the first cure is less code on the way, and only the second is fewer records.

## Quick paths
A plain `munmap` went through a trap, a task, a call's state, a change, a question that was served on the spot, an edit and a line, none of which had anything to do.
Now the plainest cases of `mmap`, `mprotect`, `munmap`, a first store, `pread`, `close`, `cap_derive` and `cap_revoke` go straight to the records
([quick.go](../internal/kernel/quick.go)), and allocate nothing.

A second path is a second chance to be wrong. So a quick path must be invisible, as a cache is: it declines, or leaves the same state at the same tick. Then
every other copy of a kernel in the simulator can run without them, and its replays compare the two. `TestQuickPathsAreInvisible` adds a guest whose ticks depend on
every answer. We took six of the conditions for declining out, one at a time. It caught five, and the sixth once the guest had runs in which no descriptors are delegated.

With them came three smaller things, which were not timed apart:
- A small view keeps its entries of the TLB while others have its space, and puts them back ([leftoff.go](../internal/riscv/leftoff.go)).
- A process that had been given 128 frames, one after another, counted as large, and got a block of 2 MiB to itself. Every process of the day did.
- The heap of timers has the times itself, where it had fetched a sleeping task for each comparison.

| three alternating runs of the quarter day | before (67c2546) | after (b547ef2) |
|---|---|---|
| CPU a change, all told, at the offered rate, µs | 15.3, 14.9, 14.3 | 13.2, 12.7, 13.1 |
| flat out, thousands a second | 496, 526, 498 | 870, 1,057, 825 |
| memory, GiB | 3.04, 3.05, 2.97 | 2.75, 2.74, 2.76 |
| `BenchmarkBursts`, hot and cold, µs a change (one run, on a shared machine) | 1.41, 2.30 | 0.83, 1.31 |
| its allocations for a burst | 77 | 10, nearly all for `fork` and `exec` |

## What is left is flat, and hard to time
Whole runs differ by more than anything that is left to gain. So each of these was switched on in a random half of the instances of one run, and the halves'
profiles were compared. The figures are milliseconds for an instance, in 14 s; 11 of them are 0.1 µs a change.

| | where | without | with | |
|---|---|---|---|---|
| Prefetching a woken thread's records, from a list made when it slept ([footprint](../internal/footprint/footprint.go)) | all that is local | 268, 266, 264, 247 | 249, 255, 241, 234 | kept |
| Small views stay in one space. It had wandered among four, whenever one that still had its own ran | the core | 88, 86 | 82, 77 | kept |
| `mprotect` of plain data leaves the right to read in the TLB (timed with the next) | the core | 94, 94 | 88, 89 | kept |
| A table of 32 recent entries to generated code, in place of a page of the large one for each (7635177) | the core | 84, 81 | 86, 81 | lost |

Prefetching itself takes 14 of the 30 that it saves: the processor has only so many misses under way. Also kept, and not timed apart: the newest description stays
out of the map, and a fork, an exit or a move skips the records of pages that were never used.

Two more came from a profile of `workday`, and were not timed apart. Each program that started among the day's processes left one of them behind in a space of its
own, until a core had 48, all touched for the first time; now a view looks for any space that it can share. And a store whose page is refused traps without the interpreter.
The first version of that took a store to translated code for a refusal, which the tests against the interpreter caught.

**Huge pages for Go's heap lost again**: 25.7 and 25.6 µs a change against 25.9 and 26.3, at 60% of the offer and before any of this, for a fifth more memory.
That was one call of `madvise`, and was not committed.

## Where it stands
| µs a change, from profiles of two runs of 8521d4d | | |
|---|--:|--:|
| generated code | 0.50 | 0.53 |
| entering and leaving it, misses in the TLB, and switching views | 0.65 | 0.72 |
| the quick paths | 0.58 | 0.66 |
| timers, prefetching and the kernel's loop | 0.31 | 0.35 |
| `fork`, `exec`, `exit` and `clock_nanosleep`, by the general path | 0.23 | 0.30 |
| **all that is local** | **2.3** | **2.6** |
| the whole day | 9.9 | 10.5 |

The aim was 2, and was missed. The same bursts take 0.7 µs a change when all is hot, and a window still has only one or two of them.
