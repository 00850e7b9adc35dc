# d6: a loss during an add or a drain stopped kernels

**How it showed.** A fourth host was being added to three when one was killed. The plan was cancelled, and three kernels stayed leaderless.

**Found by** the search for bugs at a93e484.

**Cause.** A vacated seat gave up its Raft id. After Cancel it had to be admitted again, by a quorum that the loss had taken away.

**Fix.** A vacated seat is only silent, and keeps its id, term and vote; a leader steps down. Cancel gives it its vote back. spec/seats has the same rule.

**Test.** `TestAHostIsLostWhileAFourthIsPlanned`.

**Cost.** None.

## A loss just after Finish
**How it showed.** One of four hosts was drained, and another killed before the seats that moved had caught up. Their kernels stood still: until `lost_after` if four members were left, and on three until the host was back.

**Cause.** Such a group has one voter left. The new seat cannot be admitted without a quorum, and a recovery of three seats needed all three.

**Fix.** The seat that stayed and the new one recover without the third, once that has been silent for 10 s, by the [memos of a7](a7-majority-waits-for-one-instance.md#memos). The new seat must prove that it is new. Its empty disk is no proof: A and the new seat recover while C is cut off, and confirm a write;
the new seat's host is put back to before Finish, and A is lost; C and the "new" seat recover, and the write is gone, to one bad disk. So Finish names the memo of each host, and only a seat whose memo has that name, and has never held it, is sure.
The names of the seats that stay are taken from the Raft ids that covered the move, and not from the hosts' pulses, which a copy of a host could have answered (`spec/memos -variant stayers-by-ear`).

To let the new seat catch up as a fourth was dropped on paper: a kernel's own instance keeps its number as it moves, so the two cannot both be addressed.

**Test.** `TestAHostIsLostJustAfterAMove` and `TestAMovedSeatIsSureOnlyOnce` in internal/sim, a planted bug, `TestAHostIsLostJustAfterADrain` on real processes, and spec/memos.

**Cost.** Such a loss holds the kernels up for about 10 s, where any other takes about 2. The decree of a Finish has one more field, and so has an instance's status.
