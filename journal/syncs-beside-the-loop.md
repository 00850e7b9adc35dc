# Keepers' syncs beside the loop, and fans after a loss

## The problems
1. A keeper synced on its loop, one sync after another. An entry waited for the end of the last and then for its own, so a hop paid about 1.5 syncs. Each checkpoint added two, and one of the folder.
2. After the loss of a host, trips stayed long, and the day did not catch up. A leader that had lost one of two keepers had no fan, and waited for its own commit. A stand-in synced first and then sent along a path, with a sync at each step.
   And every link that had been poked during the take-over went without relays for 10 s.

## What was built
- **`syncs-beside`.** The loop writes a record, and another thread syncs it (`wal/beside.go`). Commits are numbered, and each held frame waits for its own. A checkpoint that goes on with its chain needs no sync of its own. After 100 ms the loop waits itself, as it did.
- **`overlapping-syncs`.** Up to four at once. Linux tells each descriptor of a failure once, so each has its own, opened before the first write.
- **`own-copies`, rule N4 of [the fan](hop-between-hosts.md).** A leader that writes the entry sends a copy of its own, once that is synced. A stand-in's entries and mail pass its journal, so its sync and its backups' run side by side. `spec/relay -fan` has the rule.
  A copy for a kernel on the same keeper must now wait for the journal too, since that kernel's mail no longer does.
- A link uses relays again as soon as its peer is found at another instance.

## What each gains
Hosts as processes on 4 shared cores, 1 ms a crossing, with the state in memory and S added to each sync. Each of 16 kernels changes the mode of a file at the next, which takes three hops. Mean ms, of single runs:

| 4 hosts | S = 0 | 1 ms | 3 ms |
|---|--:|--:|--:|
| on the loop | 7.3 | 12.1 | 20.6 |
| beside it, two at once | 8.2 | 11.3 | 18.0 |
| four at once | 8.4 | 11.4 | 16.6 |
| two kernels alone, which is the floor | 6.5 | 9.2 | 15.2 |

So a hop pays one sync. But the hand-over costs 0.3 ms a hop, so the loop still makes those syncs itself that have lately taken under a millisecond. That last form was not timed again on this machine, which was too busy by then.

| S = 1 ms, two runs each | all hosts | one killed | its slowest kernel |
|---|--:|--:|--:|
| 4 hosts, before | 11.9, 14.2 | 15.7, 15.7 | 17.5 |
| with own copies, one sync at a time | 11.5, 13.3 | 12.9, 13.5 | 14.9 |
| 5 hosts of five seats, before | 14.9, 14.9 | 16.9, 17.5 | 23.7 |
| with all | 15.2, 14.8 | 14.3, 15.6 | 17.5 |

On [five real machines](trips-on-real-machines.md), a quarter of the day for 10 s, taken in turns. In the second run of each chip one host's instances had just been killed:

| | all hosts: create p50; made | one lost: p50; made |
|---|---|---|
| before | 59 ms, 95.8%; 41 ms, 99.5% | 390 ms, 68.7%; 98 ms, 91.4% |
| with all, and threaded stand-ins | 49 ms, 99.0%; 37 ms, 99.8% | 185 ms, 85.3%; 55 ms, 98.4% |
| with all | 58 ms, 97.5% | 136 ms, 87.0% |

With all hosts the difference is within the network's swings. With one lost, the median wait is halved.

## What gained nothing
- **Syncs that overlap, on a quick disk.** With 3,000 records a second on a virtual disk whose sync takes 0.16 ms, a record waited 0.21 ms with one at a time, 0.33 with two and 0.27 with four. Whole pages and direct writes made no difference.
- **Stand-ins that never run on their keeper's loop** ([the patch](experiments/threaded-stand-ins.patch)). 15.2 and 15.6 ms against 14.3 and 15.6 with a host killed, and no better on real machines. The loop was not what they waited for. So they were not given processes of their own either.

A kernel's own instance still stops its mail for the four syncs that begin a new log, at each checkpoint.
