# Hosts that are lost, added, drained or slow

## The problem
On five hosts, one that was lost for good left every log that it had shared with two copies until a person brought another machine under its name. The chip stayed one fault
from stopping. A disk held to ten operations a second kept its kernels, and calls there waited 65 s. Instances whose disk had been full stayed `failed` when it had room again.

Only one design was built. The others below were dropped on paper, or in the models, where each is still a variant that must fail.

## A moved seat is a restart
A seat that restarts already takes a new id, joins as a learner and is swapped in. So nothing new was needed of Raft: the `Layout` got a version, and is worked out from the
changes alone. Restarting every instance at each change would have been less code still, but stops all kernels, and a recovery needs every seat.

**The fence is in the frame,** and not between the hosts' exchanges as first planned. A host's instances learn of a change later than its exchange, and a paused one much later. The version rides in the
kernel's number, so a chip whose hosts have never changed sends the same bytes as before, and the simulator tries the very code that fences.

**Files are named for the tenure.** Otherwise a seat that leaves a host and comes back finds an old disk that looks good. `spec/seats -variant old-files` loses an entry that way in 15 steps.

## A planned move takes two steps
**The first plan was wrong for adding and draining.** It moved every seat as if its host were lost: the new holder starts with an empty disk, and the old one is dropped once the group is whole.
An empty disk counts as bad, and a group bears one. So losing any other host during a drain left two bad disks, and a chip that refused to recover, after a single fault. Keeping the old
files would not have helped, since a kernel's own instance keeps its number when it moves, and so its old process cannot be addressed. The model finds it in 7 steps (`-variant one-step`).

Copying the old disk across first was one way out, but a keeper's logs share one journal. A fourth seat for the time of the move was another, and the count of seats is in every quorum and every recovery.
Instead the seat is first *vacated*. It keeps its disk and acknowledges nothing, and the other two commit one entry. Then they hold all that is committed, and the new holder's empty disk
lacks nothing, so it counts as good. If anything goes wrong in between, the plan is cancelled, and the old seat rejoins as after a restart.

The price is that a group with a vacant seat stalls at any fault until the cancel. With plans given 5 s and 10 s of rest, killing an instance in one made a drain take 15.8 s. They now get 2 s, doubling: 5.4 s.

**A lost host is not removed** if that would make two bad disks in a group. Its coming back is then the only hope, and removal would end that.

## Paxos, and not the Raft library
There are a few decisions in a chip's life, each changes who makes the next, and a command must be able to propose one. That is one round of Paxos each, in about 300 lines. The hard part is the same
either way: a host may start with an empty disk, or an old one. It takes over the greatest promise and vote of enough others. That alone is not safe, since a round may have counted its earlier process and no other yet
(`spec/decrees -variant asks-once`). At first rounds lasted at most 4 s, and it waited for 5, which rested on the rates of clocks. Now a proposer [asks twice](bugs/k25-two-decrees-in-one-place.md).

## An uneven load
With three hosts left, a kernel's own instance has only one place to go. Random changes of 8 kernels ended as 4, 2 and 2, where losing the first host leaves no majority for the roll call. Backups are now spread by
pairs of hosts, and with four hosts a levelling move is planned if any next loss would end so.

## A host that ails is not asked
A hand-over needs the slow leader to act, and its loop may be in a sync for seconds. So the healthy seats simply elect one of themselves. Each host judges only itself ([its network no longer](slow-hosts.md)), by probes that are the same everywhere, so two keepers never
disagree about it. With each sync taking 0.8 s, the longest call of a client of another host took 1.2 to 2.4 s in three runs. Counting the slow host's own clients too, and with a verdict that took about a second longer, it was 6.3 s.

## Figures
`rookery check --hosts`, on one 32-core machine with a load of 35 to 90 from other work. Those hosts wait 5 s for a silent one, where the default is 20.

| kernels, hosts | from a host's loss until the chip is whole | a drain | longest call of a spared client |
|---|---|---|---|
| 15, 5, beside `build` and `day` | 5.8 s, twice | 1.9 s | 2.4 s |
| 48, 6 | 5.0 to 5.8 s, six times | 1.4 s; 5.6 s with a kill in it | |
| 256, 6 | 5.2 to 6.1 s, three times | 1.9 s | |

By hand, on five hosts of 15 kernels: a host whose tmpfs was filled had given up its kernels after 1.4 s, and one whose core was shared with 40 spinning processes after 3.7 s. Each had them back 11 to 12 s
after that ended. With every host killed and one never started again, the chip was whole after 20.1 s.

On four hosts joined by proxies, one that was 50 ms further away had given up its kernels after 2.5 s. The same delay between all of them moved nothing in 12 s.

[carrying-on.md](carrying-on.md) has real machines. Not tried: states of more than a few hundred MiB, which take longer to copy.
