# bz1: a process of 10 MiB was killed under `--memory 16m`

**How it showed.** Pinned threads took turns on one table: a write on CPU 1, reads on 2 and 3, a write on 2, a read on 0. The job was killed in 5 of 5 runs. At 1ab65d8f and 0b1bbdee it lived.

**Found by** a model that tested the fix of bq2 at 65ffa30c.

**Cause, by reading.** A write to a read copy sets `pageKept`, and the grant does not clear it. Once a reader had made the page a copy again, it counted both there and at home. Before that fix, the quota's drops had removed the copies before the write.

**Fix.** The fix of [bq2](bq2-readers-thrash-under-a-memory-limit.md) was undone. [di3](di3-one-rule-for-a-jobs-memory.md) has the one that stayed.

**Not tried.** To clear `pageKept` at the grant, or to have the count ignore it. No time was left to show that either is safe.

**Test.** `TestAPageCountsOnceAgainstALimit/turns`.
