# A switch and a counter for each short cut

## The problem
Speed work here is tuning, and nothing could be switched. Four throwaway patches of knobs had been written, and about fifty lines of this journal say that something was not timed apart.
Who gets a core was decided in three layers, among system calls, so no rule could be tested without sockets.

## What was built
- [tuning](../internal/tuning/table.go) has one table. `bench --without NAME` makes a chip without some of its rows, and `--uses` prints how often each was used.
- [cores](../internal/replication/cores/doc.go) has the decisions about cores, with no I/O.

| question | chosen | what lost |
|---|---|---|
| Where are the switches kept? | In the chip's description, for its life. Every seat and every host reads that | The environment: a keeper that is started again could have another, and its replay would diverge. Entries of the log: they would let a running chip switch, but each short cut would have to bear being switched in mid-protocol for good |
| Where are the counts kept? | In each process, outside the kernel's state | `machine.Counters`: those are copied after every slice, and saved |
| Who switches a rule of the arbiter? | The instance, which leaves the reason out of its claim | The arbiter: it is another process, whose counts no status reaches |
| What of a stored chip whose switch has been deleted? | The name is passed over | |

A switch guards only a short cut's entrance. The simulator runs chips with random halves of them off.

## What each is worth
All runs are of 256 kernels on 32 virtual EPYC cores, one each. The switches were turned on a running chip by [a throwaway patch](experiments/the-cliff/lab.patch), in steps of 3 s. Like steps of the day alone cost 7.8 to 8.3 µs a change.

| | uses: 40 s of `day`; 8 s of `bursty` and its flat-out phase; one `build` | the day without it |
|---|---|---|
| name-loans | 760,000; 31,000; 0 | 9.6 µs, and 209,000 messages a second for 122,000 |
| range-loans | 288,000; 297; 0 | 8.3 µs, and 142,000 messages |
| releases | 324,000; 3,100; 0 | 8.1 µs, and no more messages |
| pairs | 290,000; 0; 0 | not timed: it cannot be switched while pages are away |
| hand-overs; excused-closes | 31,000, 1,300, 0; 298,000, 12,000, 0 | not timed |
| lasting-loans, consignments, intents, brief-blocks, reply-loans, lodging, files-follow | none in `day` or `build`; 3,600 to 34,000 each in `bursty` | |
| offers, remote-atomics, elisions, scans, advances | at most 200 in any | no change that could be told, without offers and elisions |
| prefix-loans | 13; 0; 0 | no change. With names that begin with the thread's id: 124,000 messages for 106,000, and 8.4 µs for 8.3 |
| habits, reserves, vacancies, skimming, roaming-epolls, lingering | 0; 0; 0 | |

**Lingering is deleted.** On the streams for which it was built [it won two cases and lost two](objects-that-follow.md).
Prefixes stay, though they save no CPU that can be told: many programs name their files so, and between hosts each create that they save is a round trip.
The other idle ones were built for `storm`, `toolchains`, `calls` and large files, which were not run again. A memfd's proxy is no short cut by itself: one that may be lodged cannot be mapped without it.

Beside endless compiles, which made 21 to 22 billion instructions a second with all turns:

| without | G/s | |
|---|--:|---|
| bound-turns; bound-loops; loops-follow-turns | 16.4; 15.7; 13.2 | 2.5 to 3.1 cores were idle, and in the last two restraint had taken ten turns |
| humility | 16.8 | a p99 of 404 ms, and twelve turns taken |
| hurrying | 14.6 | 19,000 windows a second for 24,000, a p99 of 770 ms, and half of the turns taken |
| ration | 23.7 | with no checkpoints and 32 turns, against 21.8 to 22.4. Timers were 1.0 ms late for 1.3 |
