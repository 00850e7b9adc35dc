# Provisional entries: a shorter trip that blocks no take-over

**Designed and model-checked. Not built:** on [16 real hosts](sixteen-hosts.md) even its bound is over the cliff.

## The problem
With R for the network's round trip and S for a sync, a call between kernels takes 2R + 2S. The day has a cliff at 14 ms. On [five virtual machines](trips-on-real-machines.md) under the day, 2R + 2S alone was 7 to 24 ms, so on those today's rule cannot carry it. No rule needs less than R.

## What cannot work
Let B commit an entry that took mail of A's entry `a`, while `a` is not committed. If A's leader is then lost, its successor must keep `a`, and so must find out about it: from B's seats.
If those are blocked, so is A. That holds for every rule that commits out of order:

| rule | who holds a take-over up |
|---|---|
| mail carries its uncommitted entries | any blocked kernel |
| the same, but A first commits a lease that names B | a kernel that was blocked within a lease of A's loss. Two hosts that fail together do just that |

Promise 5 lists the sets of processes that block a kernel, and says that no other does. So commits must stay in order. But **execution need not wait for them, and nor need the syncs.**

## The rule
1. Mail goes straight to B, with its stamp. B's leader puts it in a *provisional* entry, and runs that at once. Its own mail goes straight too.
2. B's seats sync the entry at once. A seat *vouches* for it only when it has *proof* that each stamp in it is committed: a quorum of vouches from the sender's seats. It keeps that in memory.
3. A quorum of vouches commits an entry. Vouches go to the leader, and to the seats of the kernels that the entry has sent to. Output, acknowledgements and checkpoints wait for the commit, as today.
4. A take-over keeps what any of its voters has vouched for, and drops the rest. A voter has never restarted, so it has forgotten no proof. **It asks no other kernel.**
5. A leader whose entry gets no proof within 200 ms gives its term up, and so drops the entry and replays.
6. A recovery after a loss of power finds entries whose proofs were only in memory. It decides those one at a time, each by the fate of its cause. Proofs are also written with the next record, so these are the last few milliseconds' entries.

Execution and proofs each cross the network once for each hop, and the syncs run beside them. So a trip takes **R**, and output waits for one S more.

`spec/provisional` checks rules 2, 4 and 6 on a chain between two kernels, and finds six wrong variants. One was our first rule 6: recoveries that decide all their entries at once wait for each other.

## What it costs
- **Rule 6 still asks another kernel.** If a majority of B's machines lose power within milliseconds of taking A's mail, and A stays blocked, B waits for A. Promise 5 lets a kernel block whatever needs it, and B does need A's mail. That reading should be reviewed before this is built.
- **A lost leader costs others a replay,** if it had sent mail whose entry no voter had vouched for. Under the day that may be most kernels, for a second or two. To send only urgent mail this way would bound it.
- **Frames.** Each batch needs a vouch from each of A's seats to each of B's: 4 with three seats and 16 with five, against 4 and 8 copies today. They are a few bytes, and one frame can carry all of a keeper's for another.

## The plan
1. Extend the model to five seats, several stamps in an entry, changes of members and memos.
2. `commit`: a seat's proofs, as a `Tally` for each sender. `append.go`: acknowledge only what is proven, and leave the rest unfed, so that Raft never sees a provisional entry. Rule 4 is then Raft's own election.
3. `wal`: mark such entries, and record proofs. `recovery.go`: rule 6.
4. `ahead.go`: send urgent mail straight, beside its fan. The fan's copies are then the vouches.
5. Measure that against the fan alone, with a host lost under load.
