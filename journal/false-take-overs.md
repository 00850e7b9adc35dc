# Take-overs with no fault

## The problem
Runs of `workday` on 16 hosts had one or two take-overs each, and nothing had been broken. A take-over left one line in a log, which said who led now. Our guesses were a collection that waited for a
starved thread, and a write that waited for the disk. Both were wrong.

## Making them say why
A stand-in now puts its reason into its first window: who suspected whom, and whether for a closed connection, unanswered probes, a restart, an ailing host or a moved seat. Being in the log, it is still in `status` when the kernel
has gone home. A line in the keeper's own log would have been less code, but is on one of 16 machines. The other half of the story is the suspect's, so a loop that has stood still for 0.7 s says where, and for how much of that the collector had stopped it.

The first run with that, at a quarter of `workday` on four hosts, had 53 take-overs. **Every reason that we read was a closed connection, and no loop had stood still.** The next run logged why each trunk ended: the receiver had found nonsense in a stream that TLS had passed.

## The cause
The exchange moves the start of an unfinished parcel to the front of its buffer, and then checked that parcel's size at its old place. If a short parcel had a long one behind it, the move had written over those bytes, and whatever they now were
was usually too large a size. Only a trunk that is backed up has such a mix, so no test on one machine had met it. `TestParcelsArriveHoweverTheStreamIsCut` does, with no network.

It cost more than take-overs. Each break lost what was in flight, and the channels found out only by their timers.

| a quarter of `workday` on 4 hosts, 120 s | take-overs | pokes, a second and host | p99 from proposing a window to applying it |
|---|--:|--:|--:|
| before | 47 | about 240 | up to 286 ms |
| after | 0 | 0 | 8 ms |

So the comparisons in [running-ahead.md](running-ahead.md) that were made beside builds are less sure than they looked. The four take-overs that it holds against `SCHED_IDLE` may well have been this.

## A broken trunk is no longer a death
One bad connection should never have been enough. The exchange had told its instances that all those at the other end were lost, and backups then skip their probes. It now calls again at once, and only a call that fails is a loss. For a host that has
really gone that costs one round trip, since its Linux refuses.
