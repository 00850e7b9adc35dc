# Linkers and git: one kernel first

## The problem
lld, mold and `git grep` were slower on 256 kernels than on one, and slower than under qemu-user. [teams.md](teams.md) and [surveys.md](surveys.md) are about when threads leave. But these
tools' threads cannot gain by leaving (see the end), so this entry is about what one kernel spends beside running their code.

The host was a virtual machine of 32 cores, of which other work used half, and one binary's runs differed by up to a third. Old and new took turns. Trust the profiles, which are one run each, more than the seconds.

## Where the time went
| ms of the busiest instance, on 16 kernels | lld: before | after | mold: before | after |
|---|--:|--:|--:|--:|
| generated code | 2,970 | 2,750 | 2,990 | 2,700 |
| the host makes huge pages, while the kernel waits | 755 | 260 | 117 | 20 |
| SHA-256 of the image's files, if a minute has turned | 445 | at most 150, by XXH3 | | |
| filling the window, and the host's faults | 950 | 620 | 720 | 380 |
| the kernel stands still for checkpoints, about | 500 | none fell in the run | 500 | 100 |

`perf` makes each `mmap` dearer, so the fourth row reads high.

## What was done
**Huge pages are made ahead, by other threads** (`riscv/ready.go`). One costs 0.2 ms if the machine has lately used that memory, and 3 ms if its hypervisor must back it first. A pool keeps one ready for each 16 in use, up to 8. Files of 8 MiB or more
are laid out in such blocks too, and their mappings aligned. The price is up to 16 MiB for a kernel with a large process.

**A checkpoint is a pipeline** (`replica/pack.go`). It had been compressed in batches, on at most four threads, while nothing else went on. Now the machine names blocks, twelve goroutines pack and one writes, all at once. What is left is the walk of the
kernel's state. Saving in the background, with copies on write, would hide no more than that, so it was not built.

**A heap that grows by `mprotect`** is what the C library gives every thread but the first, so it is a cost of having many CPUs: lld takes 32,000 such steps. A small C program gave the host's price for one.

| µs a page | |
|---|--:|
| a fault, and then `mmap`, as it was | 9.3 |
| `mmap` at once | 5.9 |
| `mprotect` of a range that was mapped ahead | 3.3 |
| the same, with the page tables filled ahead (kept: `jit/stage.go`) | 1.8 |
| guard regions, which need Linux 6.15 | 1.8 |

So the kernel gives such a step its frames at once, if the page before has been used (`Accessor.Extend`).

**mold allocates its output first,** so each of its 34,000 pages took a fault just to be marked dirty. Now 32 are marked together, as pages that are given ahead were.

**The receipt for a large file of the image runs out each minute,** and lld maps 500 MB of them. The second check is now by XXH3, against a sum that was kept at the first.

**The first two windows of an instance are 4 TiB wide.** A thread that had been on another kernel has a heap far up, for which the window had to be replaced, and filled again.

**Workers that are woken in vain doze** (`proc/queue.go`). With 256 CPUs `git grep` starts 256 threads, and wakes one for each file. On one core the first takes all the work, and the rest go back to sleep, to be woken again. Now they stay
runnable, behind the others, for up to 64 slices, and need no waking. In turn on one kernel with 128 threads, it took 1.13, 1.29 and 1.08 s for 1.43, 1.22 and 1.36. Those were roused one at each slice, which still used every thread's heap.

**Siblings that cannot part get up to 64 slices in a row,** unless one seems to spin or another process waits. With trials switched off, on 256 kernels:

| seconds | 8 slices | 64 |
|---|---|---|
| mold | 4.52, 4.22, 4.05 | 3.93, 3.79, 3.90 |
| lld | 5.82, 5.85, 5.35 | 5.83, 5.08, 5.30 |
| `git grep`, which had 1 slice | 1.41, 1.24, 1.20, 1.25 | 1.14, 1.15, 1.13, 0.99 |

**`git grep` has no trial any more.** Only slices that ran to their end had been weighed, and those are the ones with a large file in them; a new thread's first slice is short, and so seemed quiet too. Now every call of every thread counts against what they compute.

Leaving that first slice out went too far. A short `xz` on a busy host then reached fewer than 8 of 16 kernels in a third of its runs, where it had reached 15 or 16 in all, and a test caught that only now and then.
We think that its trial began after the other threads had filled their tables. The first slice counts again, and 12 runs of 12 reached 13 or more.

**A process that keeps calling one kernel is [drawn there](placement.md) even if it computes now and then.** A pause used to end its streak, and now only shortens it. `git status` in a tree of another kernel's makes 9,800 commits for 19,000.
On a crowded host that took 1.5, 2.4 and 2.4 s for 2.2, 2.4 and 3.1, against 0.2 at the tree's home. What is left is its first phase, whose 20 threads cannot be drawn, and whose grants overflow a cache of 4,096.

## What is still missed
[performance.md](d59d5dab/performance.md#threaded-tools) has the figures: about 1.2 times one kernel's time for lld, mold and `git grep`, and mold against qemu-user.

| design, on 16 kernels unless said | lld | mold | `git grep` |
|---|--:|--:|--:|
| every thread leaves, and comes back by itself if it fights ([4f20ba8](spreading-threads.md), 8 cores) | 16.2 | 11.7 | 5.2 |
| every thread leaves for good: 174a9d9, with passes, retreats and gathering switched off | stopped after 20 | stopped after 25 | |
| no thread ever leaves, on 256 kernels | 5.1 to 5.8 | 3.8 to 3.9 | 1.0 to 1.15 |
| trials, as it is, on 256 | 4.5 to 5.8 | 3.5 to 3.8 | 0.9 to 1.3 |
| one kernel, just after | 4.2 to 5.1 | 3.2 to 4.1 | 0.9 to 1.0 |

The last three rows are of different minutes, and so show only that all are close.

**Spreading cannot win.** mold runs 10,000 million instructions over some 100,000 pages of its own, or about 27 µs of work for each, and lld half of that. To move a page costs 15 to 30 µs at best, and most would have to move twice.
mold's generated code alone took 2.7 s in its profile, where qemu-user has taken 1.9 and 2.9 on 32 cores.

**Staying is not free either.** A program that sees one CPU starts no thread. With many, lld's threads grow their heaps by `mprotect` (240 ms), and `git grep`'s 256 heaps are all touched for the first time (about 160 ms) and wake each other (35).
lld and mold also still pay for a first trial, which loses 100 to 200 ms: in their first milliseconds a survey finds no more clashes than in `xz`.

**The slowing that we could not account for,** between 75fda5e and 48ca801 on one kernel, did not show when the two took turns at mold on a crowded host: 8.2, 5.6, 4.2 and 3.7 s, and 8.3, 4.8, 3.8 and 4.8. Which run of a new binary it is
matters more than that, since its translations improve. So do a turning minute, and memory that the hypervisor has taken back.

## Wrong guesses
- That long turns were harmless among siblings. `hotpage`'s slowest unpinned thread got a hundredth of its share, where it had got two thirds. So a turn is now a slice for each 512 KiB that the process has, and at least 8.
- That blocks for files would make mold faster. At first it took 7.2 s for 6.4: each fault looked at 512 pages to see whether their block could be shown whole. The search now begins where it last failed.
- That ignoring short slices would be enough for `git grep`. It was with 64 threads, and not with 256.
- That guest memory was mostly in small pages. Five sixths and more of a linker's window was in huge ones already.
