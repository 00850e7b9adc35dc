# ra2: a second read under a lost lock was not counted

**How it showed.** As ra1, but with status 0: the job had read the file once before it took the lock, and again by the same descriptor.

**Found by** a model that tested live folders at c3ad71be.

**Cause.** What a lock guarded was guessed from the first read after each open.

**Fix.** That of ra1. The guessing is deleted: any lost lock stops its job.

**Test.** `TestALostLockIsAProblem`, `TestALockOutlastsItsServer`.

**Cost.** See [kept-locks.md](../kept-locks.md).
