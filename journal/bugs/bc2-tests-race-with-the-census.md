# bc2: four tests that fill a store raced with the census

**How it showed.** `TestAHostsOwnFoldersLeaveSomethingForTheLogs/room` failed once on a busy host. With ten at once on three crowded cores, runs took one to nine minutes, and one was killed after ten.

**Found by** a model that ran the tests on a crowded host at 8e51c2cd.

**Cause.** The test was wrong. It gives a chip new files until the store is full, but a census frees those of earlier jobs. Where jobs were slow, it did so as fast as they came.

**Fix.** That test and the three like it hold the lock that a census needs. Their workloads and limits are the same.

**Test.** They passed 24 runs of 24 on crowded cores.

**Cost.** None.
