# bz2: shared memory with a read-only reader counted twice

**How it showed.** A parent mapped 10 MiB shared and read-only, a fork on another CPU filled it, and the parent read it. The job was killed under `--memory 16m`. At 1ab65d8f and 0b1bbdee it lived.

**Found by** a model that tested the fix of bq3 at 65ffa30c.

**Cause, by reading.** That fix left out read copies only for a read-only mapping, away from the object's home. The reader was at the home, and the writer's mapping was writable, so both counted.

**Fix.** The fix of [bq3](bq3-read-only-shared-memory-passes-the-limit.md) was undone. [di3](di3-one-rule-for-a-jobs-memory.md) has the one that stayed.

**Not chosen.** To leave out the copies whatever the protection. That would widen [bz3](bz3-shared-memory-of-an-ended-maker-passes-the-limit.md).

**Test.** `TestAMemoryLimitWeighsRightly/consumer`.
