# K1: a rollback hid two old disks that 0.1.0 would have noticed

**How it showed.** A keeper was down while kernel 0 confirmed a write. After a loss of power, that kernel's own disk and the other keeper's were put back to copies. `up` ended with 0, and the write was gone.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** Other kernels had had its messages, for which 0.1.0 halts. A rollback takes those for orphans. Only the log of the kernel that shows an entry says that it did, and that log was among the old ones.

**Fix.** The leader also notes that in `stable/` of the state folder, which is on no seat's disk (`instance/stable.go`). A rollback that has orphans refuses if it would end a log before its note.
A note names its file's inode, so copies count for nothing: in a backup of a running chip they may be later than the disks. The notes decide nothing but that refusal, so the models are as they were.

**Test.** `TestARollbackDoesNotHideTwoOldDisks` in test.

**Cost.** One more write, and no sync, for each flush that a kernel waits for. Not mended: a real loss of power may take the last half minute of notes. To sync them first would put two syncs in a row before all output, for a case with two bad disks and a third fault. That was not tried.
