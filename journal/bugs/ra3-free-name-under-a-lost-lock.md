# ra3: a name that was found free under a lost lock was overwritten

**How it showed.** Under a lock the job found `result-2` free. The host got the lock at a fault and wrote that file, and the job then truncated it, with status 0.

**Found by** a model that tested live folders at c3ad71be.

**Cause.** Only the bytes that a job had read counted as guarded, and not what it had learned of names.

**Fix.** That of ra1 and ra2.

**Test.** `TestALostLockIsAProblem`, in which the job has read nothing, and `TestAJobThatHasLostItsLockIsStopped`.

**Cost.** See [kept-locks.md](../kept-locks.md).
