# qa5: a guest that only read its input filled other hosts' disks with its log

**How it showed.** One host had 700 MiB of disk, and two had 120. A guest of 200 MiB read 113 MiB of input. Both keepers failed with `ENOSPC`, and never started again, since they needed room to write their logs anew.

**Found by** a model that tested hosts that change, at c3ad71be.

**Cause.** A leader claimed room for all copies of a long log, on its own disk. A backup looked at its disk only while it had an offer of a checkpoint, and a leader that cannot save makes none.

**Fix.** Each seat claims on its own disk, unless its leader is there too (`replica/berth.go`). spec/room is the model.
- A backup with a long log claims the room to write it again. When that would take the logs' reserve, it takes only what a quorum needs it for, and tells its leader.
- The leader then tries a checkpoint. If none fits, and most seats say so, the machine is told to shrink. If other programs have taken their room, it waits, and `status` says so.
- A journal does not write a log anew that would not fit.

A seat that joins keeps its old log until it has fetched the new one. That is the second copy which it had claimed, so it is not counted again. Otherwise cramped backups that restarted would never have caught up.

**A wrong guess.** At first the backups set the pace, as they had for an offer with no room. The script passed, but the guest crawled and was never killed: each window of 1 MiB cost 18 s, the word to shrink queued behind them,
and a leader that waits for a commit does not try its checkpoint. Now the backups name a pace, and the leader holds back only the mail. The guest ends with the documented message after 5 s.

**Another.** A cramped backup took only entries that had yet to commit. If the backup that had made the last commits then restarted, the other was behind, and refused everything for good: 5 seeds of 12 hung so.
Now a leader whose commits have stopped tells the voters that lack least that it needs them.

**Test.** `TestLogsAndHeapsFillNoDiskOfManyHosts`, `TestALogThatCannotBeCutFillsNoOtherDisk`, `TestLargeWindowsDoNotHoldUpTheWordToShrink` and `TestCrampedBackupsStartAgain` in replication/sim.

**Cost.** One more `statfs` for each checkpoint that a backup copies, and up to ten a second while its log is long and its leader on another host. The frame that tells of starvation has two more fields.
One small disk of three stays `catching up` for as long as the guest lives, where it used to fail.

**Not mended.** A seat still needs room to write its logs again when it starts, and otherwise waits and says how much. Another program can take that room. So can the chip itself, where a machine does not shrink when it is told to:
by the trickle, or by the garbage that a journal keeps of a log which it has fetched anew. With four such machines and four restarts on disks of 32 to 48 MiB, about one seed in ten of that test restarts a seat that has no room, and is marked as expected to fail.
Seed 34 hung with no disk full, before the last change to how backups count what they hold, and was not traced.
It was not shown on the real programs, in two runs of ten and twelve streaming guests on disks of 300 MiB, one of them with a restart. The cure is a start that does not write the logs again.
