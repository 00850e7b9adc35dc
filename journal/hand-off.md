# A thread's pages follow it eagerly

## The problem

A thread that moves without its process leaves its pages behind. Each that it touches again is then a fault, and up to four messages in a row:
to the home, to the old kernel, and back by the same way. Sending pages ahead saves those waits, and wastes whatever is not touched again.
Pages may not simply travel with the thread: `spec/pages` shows how that loses the race with a recall (its variant `CarryPage`).

## What was built

All are switches in commit 49dee6b (`vm/experiment.go`), and gone in the next.

- **Lazy.** Nothing follows, and each page is fetched by its own fault.
- **Lazy, with read-ahead.** The same, but faults on consecutive pages ask for more and more, as all faults do.
- **Follow.** The thread carries the names of the last 64 pages that it used, and the destination asks for all at once.
- **Follow and surrender.** The source also sends the written ones home as the thread leaves, so that the home need not recall them.

## Figures

`rookery bench migrate --scale 0.1 --durability crash` on 64 real instances: a thread writes 64 KiB, hops, and reads it all. There were three runs
each, with the variants taking turns. The 32-core host was shared, with a load average of 240 to 660, so trust the counts before the times.

One thread, 200 hops:

| | messages a hop | commits a hop | hops a second | median wait in the call, ms |
|---|---|---|---|---|
| lazy | 153 to 154 | 149 to 150 | 41, 44, 41 | 1.5, 1.6, 2.0 |
| lazy, with read-ahead | 153 to 155 | 97 to 119 | 45, 60, 52 | 1.8, 1.3, 1.7 |
| follow | 88 to 90 | 18 to 19 | 86, 90, 133 | 5.3, 5.4, 3.2 |
| **follow and surrender** | 71 to 72 | 15 to 16 | 110, 85, 112 | 4.7, 7.0, 5.5 |

64 threads at once, 3,200 hops:

| | messages a hop | commits a hop | hops a second | host CPU, s |
|---|---|---|---|---|
| lazy | 144 | 110 to 118 | 42, 121, 146 | 96, 68, 65 |
| lazy, with read-ahead | 144 | 38 to 39 | 119, 115, 213 | 41, 42, 34 |
| follow | 84 to 85 | 12 | 185, 175, 486 | 26, 27, 20 |
| **follow and surrender** | 71 | 10 | 188, 160, 296 | 25, 24, 22 |

That workload uses every page after every hop, which suits the eager side. For the other extreme, `experiments/hand-off/hops.c` hops 400 times
on 16 kernels, and writes its 16 pages only at every tenth stop:

| | pages moved | messages | commits | seconds |
|---|---|---|---|---|
| lazy, with read-ahead | 1,046 | 5,241 | 4,458 to 4,461 | 1.22, 1.28, 1.19 |
| follow and surrender | 1,433 to 1,436 | 6,864 to 6,885 | 4,498 to 4,557 | 1.18, 1.12, 1.10 |

## The choice

**Eager.** When the pages are wanted it takes half the messages, since a lazy reader fetches each page to read it and again to write it. More
to the point, it takes a quarter to a tenth of the commits, because what leaves in one step shares one. When they are not wanted it costs a third
more messages and next to no commits. The waste is bounded: a page that has followed stays in the working set only if it is then used, so it
is moved in vain once.

The call itself returns sooner when lazy, by a factor of about three. That figure flatters: the waiting has only moved into the faults after it.

**Surrender** saves a fifth of the messages and a sixth of the commits, and no time that we could see on this host. It is also the one
way in which a holder gives up a page unasked, and so it brings three races of its own, with a recall, a grant and an unmap. They are told in
`internal/kernel/vm/testdata`. We kept it for the commits, which are what a full chip runs short of. It is the first thing to remove if it ever gives trouble.

## Three designs against the bars

`migrate` must reach 5,000 a second with a p99 of 10 ms, and a lone move must take 1 ms at the median. **The rate is met, with little to spare. The other two are missed.**

| | hops in a row | messages | times that the 64 KiB are logged, on three disks each | commit |
|---|---|---|---|---|
| **Pull**, as above: the destination asks for each page | 5 | 60 | 2 | until 72919f6 |
| **Push**: the source sends each home one message, and the home lists the destination and sends the pages on (`vm/consign.go`) | 4 | 7 | 2 | 3e753fe, and now |
| **Sublet**: pages that have followed the thread before go straight with it. The kernel that the home lists takes them back, along the thread's trail, before it answers the home | 3 | 4 | 1 | 880a383, removed in a79b4ca |

All on quiet machines of 32 cores, with the two sides of each pair taking turns. Compare only within a pair: the machines differ, and so did the rest of the code.

| | a second | p99, ms | host CPU, s | lone median, ms |
|---|---|---|---|---|
| pull, 72919f6 | 6,074, 5,533 | 18.1, 19.9 | 114, 117 | 2.31, 2.41 |
| push, 68668bc | 7,242, 7,269 | 17.0, 15.4 | 94, 93 | 1.84, 1.75 |
| | | | | |
| push, c0458c8 | 4,520, 5,118, 4,917 | 33.9, 21.9, 23.4 | 156, 131, 133 | 2.19, 1.98, 1.84 |
| sublet, just after it | 6,934, 7,834, 7,501 | 26.8, 22.7, 22.9 | 90, 83, 84 | 1.60, 1.47, 1.65 |
| | | | | |
| push, ae17d49 with sublets switched off | 5,421, 6,284, 6,153, 5,932 | 28.9, 17.2, 18.4, 18.0 | 132, 110, 112, 114 | 1.95, 1.60, 1.92, 1.64 |
| sublet, ae17d49 | 8,607, 8,875, 8,724, 8,773 | 21.0, 20.6, 20.5, 20.1 | 76, 75, 74, 74 | 1.39, 1.38, 1.34, 1.38 |

The first run of the last two pairs had no translations on disk. Those pairs also came after 80a5830, which stopped compressing full pages. On a shared host
that cost `migrate` CPU: 32.1, 33.3 and 32.4 s without compression, against 28.3, 28.8 and 28.6 with it.

**Profiles.** Push, at 68668bc, with 64 threads: 25% of the machine idle, 31% in Linux, 43% in Rookery, 1% in the guest. Compressing and expanding
are 14%, the replicas' steps 21%, writing logs 8%, and polling and reading sockets 16%; nothing else stands out. One instance does twice the work of
most others, on a shared host: all threads' stacks are in one arena, so every move passes its home. Sublet, at ae17d49 on a shared host: 39% in system calls,
30% in the replicas' steps, 24% polling and reading sockets, and 13% applying messages.

**Why push stays.** Sublets gave 1.45 times the rate and met no further bar. Their p99 was no better, and we did not find out why; a move to a page's
own home, or to a kernel that lacks the mapping, takes five hops there. They also break the rule that ownership passes through the home: every path that
takes a page from a holder had to call them back first, a futex needed two more rules, and an unmap could wait for kernels that the thread had only passed through.

**Why not 1 ms.** We had counted on 130 to 180 µs a hop, which is for a chain through a few warm kernels. Here each kernel is visited once in a tenth of a second, and a hop,
with its share of the bytes, takes 400 to 450 µs. So two hops would be the most. But `sched_setaffinity` must be able to fail with the thread still at its source, and that takes three: the
source may not let go before it has heard from the destination, nor the destination run the thread before the source has let go. Reserving ahead would save two of them, and leave
a thread stuck, where it now gets EAGAIN, if a cut came meanwhile. We did not make that trade.

**A stall that was none of these.** The p99 of a lone move was 26 to 30 ms in every design, on an idle machine. An instance opens a socket when it first meets a peer, and each time that
its table of descriptors doubles, Linux stops a process that has threads for a grace period of RCU. Instances now inherit a table that is large enough
(`chip.widenFileTable`), and that p99 is 3 to 4 ms.
