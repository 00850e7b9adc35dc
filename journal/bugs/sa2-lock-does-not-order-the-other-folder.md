# sa2: a lock ordered only the folder of its file

**How it showed.** With the lock in one folder and a count in another, a job and a program of the host's lost 144 of 498 increments, with status 0.

**Found by** a model that tested live folders at c3ad71be.

**Cause.** Only the locked file's folder was flushed before an unlock, and checked after a lock.

**Fix.** The job's other folders are made visible before a lock is given up or weakened, and are checked after one is gained. A close must not wait for a missing server, or a job could not be killed.
So the lock then ends on the chip, and stays on the host until that folder has its changes.

**Test.** `TestALockAndAnFsyncOrderTheJobsOtherFolder`, `TestALockStaysUntilTheJobsOtherFolderIsBack`.

**Cost.** A job with several folders pays one more round trip to the host for each lock: see [kept-locks.md](../kept-locks.md).
