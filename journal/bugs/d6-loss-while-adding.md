# d6: a loss during an add or a drain stopped kernels

**How it showed.** A fourth host was being added to three when one was killed. The plan was cancelled, and three kernels stayed leaderless.

**Cause.** A vacated seat gave up its Raft id. After Cancel it had to be admitted again, by a quorum that the loss had taken away.

**Fix.** A vacated seat is only silent, and keeps its id, term and vote; a leader steps down. Cancel gives it its vote back. spec/seats has the same rule.

**Test.** `TestAHostIsLostWhileAFourthIsPlanned`.

**Cost.** None.

Still open: a loss just after Finish, before the seats that moved have caught up, still stops their kernels: until `lost_after` if four members are left, and until the host is back on three. Nothing is lost. The new seat would have to catch up as a fourth before the old one leaves.
