# The fabric is charged for the messages that each call really caused

## The problem
A call that waited for another kernel took one round trip, so an `munmap` took 2 µs with 1 sharer or 63. Nothing queued, no core was nearer than another, and the naive designs could not be tried.

## Which messages
| option | why not, or why |
|---|---|
| make them up from the call's name | It would be a second copy of every protocol and short cut, and wrong whenever one changes. Not built |
| have every kernel log what it sends, with its cause | It sees everything. But a parked read is answered because of the writer's message, so the causes tie threads together in the host's order, which the model has worked hard to lose. Kernels with no part in the job would need a diary too. Not built |
| **a trail that comes back with the answer** | Each event has its own small tree, which can be played at any time and from any core. What follows a notice is not seen |

A message has a stage, and leaves when its kernel has had those of lesser stages. That is one number, needs no renumbering when trails are joined, and makes a home wait for the slowest holder in the model, and not for the one that was slowest on the host.
A job that is not modelled pays one comparison in each step and each send.

In the tutorial's unmaps and revokes, the model sends 86% and 97% as many messages as the runs counted, and in a build 64%. The rest are balancing, pages sent ahead, and what follows notices.

Threads that the kernels gathered send nothing, though the model spreads them. So pages that they fight over, and unmaps of pages that others had, get made-up messages.

## Queues
| option | why not, or why |
|---|---|
| an event for each hop | A broadcast on 64 cores is about 900 of them. Not built |
| one time for each link, from which it is free | A message that is followed to its end books links in the future, and would keep earlier ones from them. Not built |
| **a calendar for each link and core** | Any order of booking fills the gaps. Whoever is planned first goes first |

A message costs the model about a microsecond in each playing, and a report has two to six playings. So the naive storm, with 1.6 million messages, was the slowest thing to model. The last part's playings run side by side.

## A broadcast as a whole
The storm took 3.0 to 3.7 s of CPU to model, against 5 s to run, and 65% of that was `calendar.book`: about 900 bookings for each broadcast.
Each core's broadcast is now sent once, message by message, on an empty network. That gives its length, and for each link and core the time that it takes there and how much of the broadcast is left afterwards. So any topology and replication work with no code of their own.
A later broadcast books each of those shares once, 190 on this mesh, and ends when the one that is most behind allows.

| a share is booked | CPU | the storm, against its messages one by one, on six fabrics | its median `munmap` |
|---|---|---|---|
| from when its first message would come | 0.68 s | −0.3% to +5.9% | 0 to +14% |
| **from the broadcast's start** | **0.36 s** | −0.1% to +2.4% | 0 to +7% |

The second is faster because the spans merge at the front of each calendar, which stays short. The six were the tutorial's mesh, with links of 1 GB/s and 256 MB/s, with hops of 200 ns, with 3 replicas, and a ring. The revokes' times moved by under 1%, and their 99th percentile by up to 35%.
**A wrong guess:** that it would be within a tenth everywhere. On 16 cores with links of 1 GB/s, 4 of 24 crowded cases are not: from 18% faster on a crossbar to 15% slower on a torus with replicas. One by one, a delay of the requests adds to one of the answers, and here only the greater counts.
`TestBroadcastsTakeAsLongAsTheirMessages` holds it to the fifth that the manual states, to equality on an empty network, and to the same load on every link.

The page that bounces was then the slowest, at 0.43 s for a run of 4.1. Searching a calendar from its last booking gives the same report in 0.37 s, and costs the storm 0.02 s.
Sending a stretch's pages in 8 or 4 batches for 16 took 0.25 and 0.18 s, but made the 99th percentile of a fault 3 and 10 times as long, and was not kept.

## Against arithmetic
No measurement of a message fabric was found. `TestBroadcastUnmapsSaturateWhereArithmeticSays` has 64 cores on a mesh unmap flat out.

| the limit | unmaps a second, by arithmetic | modelled |
|---|---|---|
| links of 256 MB/s: each middle link carries 4 messages for an unmap | 1,000,000 | 994,000 |
| 500 cycles for a message, at 1 GHz: 126 messages for an unmap, over 64 cores | 1,014,000 | 1,004,000 |

Unmaps to one holder go over 20 times as fast on both.

The tutorial's jobs, on a mesh of 64 cores at 2 GHz with links of 8 GB/s:

| | ours | naive | ours, with 3 replicas |
|---|---|---|---|
| 12,800 unmaps, with the start of the threads | 1.1 ms, 10,000 messages | 4.3 ms, 1,650,000 | 1.3 ms, 29,000 |
| ten writers of one page | 125 ms, 800 messages | 501 ms, 975,000 | |
| the median revoke, while eight holders move | 0.81 µs | 6.3 µs | 1.4 µs |

The naive hot page is flattered. Footprints count windows of 512 instructions, so even a page that bounces is kept for that long.

## OpenMP
A stencil was unsound in every run. Three things were wrong, and about 70% of its instructions were spinning.
- libgomp polls a word 300,000 times before it sleeps. The loop counts, so its registers never repeat and the test for spinning missed it. Now a block is marked when it is first counted, if it only loads one fixed word and leaves by that.
  Its instructions are counted exactly, and dropped if a wake of that word explains them. Otherwise they are doubted. Samples and footprints leave them out: at first the spinners made the barrier's page look fought over.
- The last thread to come on the host waited for nobody. A futex now counts as a barrier once a thread that has woken all its waiters becomes one of them.
- The test for waits through memory ran each short phase twice over. Threads that work between barriers are now spared it. **That is a loss:** a wait for a flag inside a phase, which the host never had to make, is no longer marked.

A thread that lost its core in the middle of a poll was at first not told of, which left 10% of the time doubted. It now tells when it gets the core back.
With free pages and threads, 64 threads on 2,050 by 2,050 points take 6.32 ms, for 6.10 by arithmetic. With the default costs they take 9.0 ms.
That was 10.9 at first, and unmarked. A burst that met a row at a boundary counted for a whole stretch, so two neighbours seemed to fight over its page, and each sweep waited for the unluckiest of 64.
A footprint now leaves out a page on which a thread stayed in one burst only, and hand-offs alone charge for it. Twenty sweeps on Corvid's mix went from 21.5 to 17.5 ms, and their sweeps are now alike.

## The critical path
Each actor carries a chain of what has led to it, and takes over that of whoever wakes it. A backward walk at the end would have needed every step, and long jobs are played in parts. A chain of 256 stretches is folded into sums.
A wait for a core is counted as that, and is not followed into the thread that had the core.
