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
