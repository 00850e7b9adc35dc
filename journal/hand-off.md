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
