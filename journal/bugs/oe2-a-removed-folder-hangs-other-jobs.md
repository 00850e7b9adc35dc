# oe2: a job whose folder was removed during `down` hung other jobs in its other folders

**How it showed.** The job had a lock in `work`, and `--mount shared:ro`. Once `work` had gone, no job started in `shared`, even after a `kill` of the first. `jobs` showed them as running.

**Found by** a model that tested the fix of ra1.

**Cause.** The fix of ra1 barred all the folders of a doubted lock's job, to all jobs, until that was collected. A job had no volume to be blocked on until its mount had succeeded.

**Fix.** A doubt bars folders only for those who still have the lock on the chip, so an unlock, an exit or a kill ends that. A folder that the job can only read is not barred at all: its mount alone gets no trust. A job that waits in its mount is shown as blocked.

Trust alone would not do for a folder that the job can write, since a page fault needs none, and a call that waits for a server has had it. Either could take the host's update and overwrite it with no conflict.

**Still open.** Other jobs wait for such a folder until the lock's own is back or its job is killed, and are not told which job that is.

**Test.** `TestALockInDoubtBarsNoMoreThanItMust` and `TestALockInAFolderThatHasGoneHoldsUpOnlyWhatItMayGuard`.

**Cost.** A look at an empty list in each call, which was not timed. A job whose lock is in doubt can still fault in pages of a file that it has mapped from a read-only folder.
