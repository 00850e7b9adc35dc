# w2: a replaced host never got its copy over a slow link

**How it showed.** Behind 100 Mbit/s a host was sent 1.4 GiB for a volume of 405 MiB, and kept almost nothing.

**Found by** a model that tested many hosts at 0b1bbdee.

**Cause.** A seat that had no part for 200 ms asked for its whole window again, though the parts were only in a queue. Chains did the same with one part. And every poke on a channel, which a client sends twice a second, had all that was in flight sent again.

**Fix.** No timer has bytes sent again. A seat sends a marker, which returns behind all that it had asked for, and only what has not come by then is lost (`replica/flow.go`). Its window shrinks to one part while it waits, and it keeps what it has when it turns to another seat.
A poke is such a marker already, so it now has a stream rewound only if it finds a gap, and once for each pass over the stream. The host now gets 417 MiB for 420 sent, in 41 s.

**Rejected.** Backing off. Any patience is too short for some link, and too long after a real loss.

**Test.** `TestCopiesCrossASlowLinkOnce` and `TestInputCrossesASlowLinkOnce` in the simulator. Before, they sent 201 MiB for 54 of chunks and did not finish, 113 for 30 of chains, and 20 for 4 of input.

**Cost.** A lost part is asked for one round trip later. A batch has two more numbers.
