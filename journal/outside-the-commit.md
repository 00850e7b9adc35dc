# A change's cost outside the commit

## The problem
The day took 7.1 µs a change with `crash`, and must come to 5. About 3 were the commit. This is about the rest, but for names and descriptors:
moves, `fork` and `exec`, local calls, the codec, Go's runtime and the look for rot. **The aim was to halve those, and it is missed.** The gains below
add up to about 1.2 µs, and most are outside the kernel's code.

All runs are a quarter of the day: 64 kernels on 8 virtual Xeon cores, while other work kept the other cores busy. The same binary varied from 6.1 to 8.2 µs.

## Halves, six at a time
That noise hides any one change. So each was switched by one bit of the instance's number, and the day was run twice with all bits flipped. Every kernel is then once on each
side of each switch, and two runs of 12 s time up to six changes. A bit that switched nothing gave between -15 and +49 ns in all, and up to 25 in one part of the profile.
The figures are the instances' own time, without the keepers.

| ns a change | how it was timed | gain | |
|---|---|--:|---|
| The look for rot makes raw calls, and reads half of `/proc/vmstat` | the runtime's part of two profiles: 512, 97 | 415 | kept |
| The program's code and constants in huge pages | halves | 370 | |
| of which the descriptors of types | halves | 110 | kept; the tables for tracebacks are not |
| The first part of the heap in huge pages, once it is full | halves | 280 | kept |
| Calls that have waited give their state back, and files their tables of pages | halves | 55 | kept |
| A delta that skips ahead, with an index half as dense | halves, in `handOff` | 24 | kept |
| A diff with no branch for each word | halves, in `handOff` | 13 | kept |
| Records of 32 bytes, in rows of 16 | two pairs of runs: host memory 2.74, 2.86 GiB against 2.64, 2.56 | in the noise | kept |
| Leases are asked about every 10 s, not every 1 | its part of a profile of `workday`: 1.1% of the host | about 1% | kept |
| Prefetching the codec's plans for all that a type leads to | halves | **-63** | lost |
| Prefetching the kernel's standing records and its maps' headers | halves, twice | 54, then -33 | lost |
| Prefetching the last 32 entries to generated code, and that code | halves | 0: 42 saved, 39 spent | lost |
| Prefetching a moving process's frames and mappings | halves | 0 | lost |
| Decoding through the runtime's allocator, without `reflect` | halves | 0 | lost |
| Huge pages for frames; for the core's tables; for the runtime's own records; for the sparse rest of the heap | halves, each | 0 | lost |
| Profile-guided optimisation, again | two pairs: 6.9, 7.5 µs against 7.1, 7.6 | 1 to 3%, for 120 s of CPU a build | lost |
| Each instance pinned to a core; a third of wake-ups had changed cores | two pairs: 7.7, 8.2 against 8.0, 8.2 | 0 | lost |

None that lost was more than a page of code, and they were not committed. Not timed apart, and each at most 40 ns by the profile: a `Trap` of four fields, which the compiler keeps in
registers; one flush in a quick `munmap` and none in `mmap`; the order of a `State`; numbers of one byte read in line; quick paths for `MAP_STACK`, and for an unmap of several mappings.

## What we learnt
**One ordinary system call costs the loop about 200 µs.** It wakes the runtime's monitor, which sees a goroutine that has run for 10 ms, since the loop sleeps in a raw call.
It sends a signal, the loop parks in Go's poller for a while, and threads hand it round. The look for rot read `/proc/vmstat` that way after any page fault.
Our first profiles overstated this, with 920 ns: they had no folder for stamps, so each stamp tried an ordinary `open` too.

**We took the flat profile for misses in the caches, and so tried prefetching four times. What could be cured was misses in the TLB.** Each instance has page tables of its own,
even for the code that all share, and in a virtual machine a walk of cold tables is several misses. [Huge pages for the heap had lost twice](local-calls.md), and those that came later began after
its first 4 MiB, to keep idle instances small. But that is where all the long-lived records are. Now the first collection after the heap has outgrown it collapses what is at least half backed, for about 1 MiB an instance.

`MADV_COLLAPSE` on the program works on ext4 with Linux 7.3, and was tried nowhere else. Where it is refused, nothing changes. It adds nothing that we could measure to `up` of 256 kernels: 0.53 to 0.63 s against 0.52 to 0.76.
The pages are shared, but count in each process's resident size. With all the constants that was 13 MiB more, and `TestHogs` failed at its limit of 192 MiB, where it had had 184.
So only the types are collapsed. With the smaller records of pages it now has 158.

**A small process had 11 KB of nearly blank records of pages,** in five arrays of 64. They were over a quarter of the live heap, beside the logs and the ballast.

**Asking about a lease walks those of every process that has the file,** so the cost grew with the square of the instances. A writer waits for 45 s, so a lease that is unbroken now holds for so long.
It is now trusted for a quarter of the host's `lease-break-time`, and for 1 to 10 s.

## What is left
In one profile with `power`, at 7.2 µs a change on a slow run:

| | ns a change | the study's floor |
|---|--:|--:|
| local calls: quick paths 560, the core 560, guest code 340, the kernel's loop 180, other traps 235 | 1,875 | 2,000 |
| moves: out 295, in 337; that is 220 µs each | 630 | 800, with their wake-ups |
| `fork`, `exec`, `exit` and `wait`, without the child's own instructions | 230 | |
| the collector; allocation is 440 more, spread over all rows and the commit | 180 | |
| the look for rot: two calls of `getrusage` for most windows | 140 | |
| the runtime's scheduler and monitor | 75 | |

`BenchmarkMoves` times a move with its burst, on bare kernels. That made 160 allocations, of 40 KB, before these changes.
Not built:
- One look for rot in a window, by the engine just before anything is published. It would save about 50 ns, and 170 in `bursty`.
- A codec that packs all the scalars of a struct in one operation. Interpreting plans is about 230 ns, and we guess that 90 could go. It changes the bytes that `upgrade` must still speak.
- Quick paths for `read`, `write`, `mremap`, `madvise` and mappings of files, which are about 1.5 of `bursty`'s 30 µs.
