# bh2: after the clock is set back, a folder has times by two shifts

**How it showed.** The clock was ten minutes ahead for a moment. After a `chmod` of a target, the next job saw a source as 540 s older than that, where it was 60 s newer. A copy that kept its time was 600 s off on the host. 0b1bbdee has it too.

**Found by** a model that tested the fix of bd1.

**Cause.** When the shift falls, cached files keep the old one. Whatever is fetched later, and every time on its way out, goes by the new.

**Fix.** The date follows the one host's clock, and elsewhere cached files follow the shift either way: see [bd2](bd2-fault-moves-times-under-make.md#the-rule-that-ended-it-with-bh2). To date anew only the files that are not in the host's future would move an old target past an edit that was made just before the set-back.

**Tried first, by itself.** All cached files followed the shift, either way, and it changed only as a job started. Nested folders followed the shift that was taken last. The reproducer passed, but the change caused three other wrong results.
An output from just before the set-back lay in a new job's future, so `make` kept it. Linux does that too, but the audit's scene `clocks` demands the right build, which the cache gives today.
A second job's start moved the first one's times when the shift fell, too. And a new server no longer put right the shift of a job that had run through the set-back.

**Test.** `TestCachedFilesKeepTheirDistancesAfterTheClockIsSetBack`, in test.

**Cost.** None.
