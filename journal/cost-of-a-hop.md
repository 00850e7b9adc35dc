# What a hop costs

## The problem
Every message between kernels is a commit at the receiver, and a remote open or page fault is two. The aim was 100 µs a hop on an
idle host, and a few milliseconds with more busy kernels than cores.

The host was never idle. All figures are from a 32-core VM that was shared with several builds and test runs, at load averages of 25
to 600. So alternatives were run in turn, three times each, and only the ratios mean much. The benchmarks are in
`internal/instance/bench_test.go`, on the toy machine. The alternatives were each an edit of a line or two, given here, and were not committed.

At the quietest moment (load 29, one run) a hop took 56 µs with no replicas, 133 µs on 3 kernels, 180 µs on 16, and 620 µs on 16 with
`power`. So the aim was not met there. In a profile, 37% was the host's waking of threads and switching between them: a hop is three
wake-ups, and all that follows is about not having more.

Three of the choices below were changed later, on the evidence of `day`: see [typical-day.md](typical-day.md).

## One chain of messages on 16 kernels (load 570), µs a hop
| | wall | CPU |
|---|---|---|
| as built | 124, 149, 193 | 100, 113, 149 |
| every entry to both backups at once (`replicate` ignores `eager`) | 153, 183, 238 | 131, 153, 199 |
| and every notice of a commit at once, as plain Raft does (`replicate` always releases) | 231, 248, 313 | 184, 211, 286 |
| every window on the kernel's own thread (`inlineTime` below zero) | 301, 353, 414 | 215, 248, 298 |
| sleeping in an ordinary `epoll_wait` call | 267, 283, 528 | 281, 287, 521 |

- **One backup is enough.** The other gets merged appends every 200 ms. The risk is a slow first backup, so the second is brought in
  after two round trips, and whichever commits stays the eager one.
- **Short windows run in the loop.** Handing one to a thread and hearing back is two more wake-ups.
- **The loop sleeps in Go's poller, and makes only raw system calls.** An ordinary call wakes the runtime's monitor thread, which
  then polls at 20 µs for a while. That alone more than doubled the CPU of a hop.

## Many chains: a gap, and deafness (64 kernels on 4 cores, load 245)
With 512 chains. A gap is four round trips between windows, when windows have had several causes. Deaf means that mail does not wake
the process while it could not be proposed anyway.

| | commits a hop | CPU a hop, µs |
|---|---|---|
| neither | 0.22, 0.22, 0.23 | 36, 45, 48 |
| deaf | 0.21, 0.21, 0.22 | 40, 44, 47 |
| gap | 0.18, 0.18, 0.20 | 39, 41, 49 |
| both | 0.17, 0.19, 0.21 | 32, 40, 51 |

We expected much more: an earlier experiment had cut commits threefold with a gap. It offered a fixed rate. This benchmark is closed
and fills its cores, and then the queue for a core does the batching by itself. With 64 chains nothing changed (0.75 commits a hop).
Both are kept, on the evidence of the commits; the difference in CPU is within the noise. They should be measured again on `day`, on a quiet host.
The gap later turned out to slow the hand-overs of a contended page on a host with cores to spare, so there is now none while a round trip is under 250 µs.

## Yielding against throughput (20 of 64 kernels computing, on 8 cores that others used too; load 310 to 560)
| | p50 a hop, ms | p99, ms | ticks computed in a nanosecond of CPU |
|---|---|---|---|
| as built: short time slices for loops, `SCHED_BATCH` for kernels' threads | 1.6, 2.1, 3.3 | 19, 24, 44 | 1.11, 1.15, 1.16 |
| no scheduling attributes | 2.0, 2.1, 4.1 | 26, 27, 43 | 1.05, 1.15, 1.27 |
| as built, and `sched_yield` after each 200 µs slice | 0.9, 1.0, 1.3 | 7, 9, 14 | 0.99, 1.02, 1.08 |

Yielding halves the median and cuts the tail to a third, for a tenth of the throughput, and the toy has no cache to lose as a
compiler has. The number that matters most is jobs an hour, so we do not yield. The attributes showed no clear gain here, where most of
the competition came from other scheduling groups; they cost nothing, and stay. At load 29 the same benchmark gave a p50 of
0.5 ms and a p99 of 6 ms (one run).

What remains is a message to a kernel that is computing and waiting for a core: it cannot be applied until that thread has finished its slice.

## Garbage
Allocation and collection were 22% of a crowded hop. Reusing our own structures gave no gain that the noise would show; most of the rest is
Raft's, whose messages have a pointer for each field. Collecting less often did: with `GOGC=300`, 64 chains cost 60, 61 and 82 µs a hop
against 69, 77 and 92, and 512 chains 15, 16 and 24 against 19, 19 and 29 (load 180). That would quadruple a large heap too, so an instance
has a ballast of up to 10 MB instead, which helps only the small ones.

## Acknowledgements
In the simulator, with 128 kernels sending 75,000 messages a second at random, 392,000 frames were sent in 2 s. The messages and their commits
explain 317,000. Most of the rest were acknowledgements that had found no ride within 150 ms, because each pair talks only five times a second.
A crowded sender now lets them wait a second longer, and the rest fell from 75,600 to 13,600. The price is that such a sender takes a second
longer to complain of a receiver that hangs.
