# d6: a loss during an add or a drain stopped kernels

**How it showed.** A fourth host was being added to three when one was killed. The plan was cancelled, and three kernels stayed leaderless.

**Found by** the search for bugs at a93e484.

**Cause.** A vacated seat gave up its Raft id. After Cancel it had to be admitted again, by a quorum that the loss had taken away.

**Fix.** A vacated seat is only silent, and keeps its id, term and vote; a leader steps down. Cancel gives it its vote back. spec/seats has the same rule.

**Test.** `TestAHostIsLostWhileAFourthIsPlanned`.

**Cost.** None.

Still open: a loss just after Finish, before the seats that moved have caught up, still stops their kernels: until `lost_after` if four members are left, and until the host is back on three. Nothing is lost. A fix is possible, and was not built. Two ways were worked through on paper:
- **Recover from the two seats that are left,** as [a7](a7-majority-waits-for-one-instance.md) does from four of five. The new seat has acknowledged nothing, so the one that stayed has all that is committed. That fails if the new seat's host is put back
  to a copy from before Finish: it then takes the seat for new a second time. A and the new seat recover while C is cut off, and confirm a write; the host is put back and A is lost; C and the "new" seat recover, and the write is gone, to one bad disk.
  It would be sure only if a host could prove to its instances that its process is older than the decree.
- **Let the new seat catch up as a fourth** before the old one leaves. That is sure, but a kernel's own instance keeps its number as it moves, so the two cannot both be addressed, and every quorum and recovery counts a fixed number of seats.
