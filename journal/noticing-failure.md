# Noticing failure without causing it

## The problem
Three things pull against each other. An idle chip of 1,000 kernels must send nothing. The minority side of a cut must stop within two
seconds, though nobody may ping everybody. And a host with far too much to do must see no false take-over.

## What was built
- **No heartbeats.** Entries are the sign of life, and a leader with nothing to do tells its backups for how long it will be quiet: until
  its next timer, or for ever. It is not quiet while a message of its own is unacknowledged, or a hang would strand that message.
  1,000 idle kernels used no CPU that `schedstat` could see in 5 s, and 2.1 to 2.3 GB.
- **Probes are counted, not timed.** A backup that was itself stopped has sent none, and so blames nobody.
- **A witness calls the roll** for all who ask, and batches between kernels relay the time of the last call.

## What failed
Each of these was a retry that was harmless on 16 kernels and fed on itself on 1,000 with two cores. The host was shared throughout.

1. **Polling for backups that had not started.** Each leader tried to connect and sent a heartbeat five times a second. After 200 s, some
   180 instances had still not started. With gaps that grow to seconds, all are up in 10 to 24 s (three runs).
2. **Falling back on one's own roll call.** After three witnesses had not answered, an instance called the roll itself. Under overload
   nobody answers in time, so all did: each had 1,670 sockets, and the chip was still silent six minutes later. Now all instances walk
   one list of witnesses, more and more slowly, and work their way back up it.
3. **Timeouts that grew, and retries that did not.** Even then one message to every kernel had no answer in 30 s. Real runs were too noisy
   to learn from, so the simulator got a mode in which all instances share one slow core (`TestOverloadPasses`: 300 kernels, a burst of
   1,000 jobs, which is 6,000 frames on a host that keeps up).

   | at 300 µs an event | simulated time | frames |
   |---|---|---|
   | before | 217 s | 549,000 |
   | a sender that merely hears nothing pokes at 400 ms, not from 10 ms | 197 s | 493,000 |
   | a timer that is very late twice running counts as lag, and roll calls and chores slow down with it | 31 s | 64,000 |
   | no heartbeat for a backup whose entries were only held back | 33 s | 68,000 |
   | a late answer from a majority is good for longer on a late host | 28 s | 55,000 |
   | timeouts allow for an answer that waits for a core several times | 24 s | 49,000 |
   | in place of the last but one: the lease itself is longer while timers are over 150 ms late | 19 s | 37,000 |

   The first guess, pokes, was nearly worthless. Counting frames by kind showed that over half were roll calls. The cause was that any
   lateness over a second was taken for a pause and ignored, so the worse the overload, the less of it was seen. Before the last row, the real
   message to all 1,000 kernels took 2.3 s and 0.9 s. Without the threshold of 150 ms the burst takes 13 s, but then a host that is merely
   busy could break the promise of two seconds.

Two more were found in the simulator. When the lease lapsed, the leader stopped the running window at once; on a network with a round trip of
800 ms that threw away nearly every window. And the guard against a kernel that crashes each of its leaders counted leaders that were
lost *while it held them back*, so ten seconds of kills earned an hour's pause.

## A leader that starves while its backups are on time
When 1,000 kernels resumed on two cores, three resumes in a row had 1, 3 and 2 false take-overs. The logs showed leaders lost 4 to 10 s after they
had recovered, one of them every time. Timeouts grow with the lateness of the backup's *own* timers, and we think that there was little: Linux
wakes on time a thread that has been asleep, while one that has had its share waits for all the others. There were up to 1,200 that wanted the two cores.

So a probe now also gets 4 ms for each runnable thread a core beyond 16, which it reads from `/proc/loadavg` once two have gone unanswered
(e4a059f). Five resumes then had none, though of a chip that had done less. A closed socket is still acted on at once. A pause or a cut is noticed later only on
a host with more than 16 threads waiting for every core. Asking Linux whether the leader's process is runnable would have been
exact, but works on one host only, and a busy leader that is cut off would never be replaced.

## Hearing is not being heard
A relayed roll call proves that the *sender* is with a majority. A minority whose packets are dropped on the way out, but not on the way in or among
its own members, kept getting fresh ones with every message and poke, and never stopped. That is what a one-way cut between two hosts looks like.
We first wrote it down as a limit, since it is safe. It breaks promise 4 all the same: `TestMinorityThatStillHearsStops` ran at full speed five seconds into the cut.

Dropping the relay would be simplest, but then each kernel that wakes waits for a witness, and for 300 ms if that one is paused. So there are two
times. An instance's own comes from an answer, and only that counts for clients and for vouching. Hearsay bridges the 0.9 s in which it waits for one.

| `TestOverloadPasses` at 300 µs an event, ten seeds | thousands of frames |
|---|---|
| before | 39 to 48 |
| everybody must have an answer of their own | 38 to 61; the test allows 50 |
| the same, but an overloaded instance believes hearsay, as it did | 37 to 48 |

On a host that keeps up, the burst went from 6,300 frames to 7,000.

## What it costs
In `bench failover` on 32 kernels (scale 0.4, one run, load average above 200) the longest stall was 0.5 s after a kill in `build`, 3.3 s
after a pause and 2.7 s after a cut; in `day`, 0.3, 1.5 and 1.5 s. A closed socket is worth over a second. We left that second, because
a false take-over costs a replay on a host that is already short.
