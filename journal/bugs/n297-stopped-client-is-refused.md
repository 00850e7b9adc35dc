# n297: a client that was stopped as it began is told "there is no job"

**How it showed.** The audit's `silence` raised P17 once. Aimed at, 4 of 12 clients that were stopped for 135 s as they began ended with 125, and their jobs never ran. That took one other job on the same kernel, which `attach` collected meanwhile.

**Cause.** The attachment expired before the kernel had the request. Such a client may ask again only if its job cannot have run. The kernel knew just the highest id that it had discarded without the word of the job's own client, and so doubted all below it.

**Fix.** It keeps the highest 256 such ids themselves, and the mark only for those that fall out (`doubts`, internal/kernel/job/anchor.go). The same 12 clients all ended with 0.

**Test.** `TestOnlyAJobThatNeverRanMayBeAskedForAgain`, which failed after 2 other jobs.

**Cost.** Up to 2 KiB of a kernel's state. The format of a checkpoint changes.

**Attack.** In each of four runs, 30 clients were stopped for 140 s as they began, and others collected or discarded the 20 jobs that had run. Then each instance was wiped in turn, or all were killed, or the chip went down and up, or 270 more jobs were discarded. No job ran twice. The ten that had never come ran once, or in the last case were refused.
A chip that is put back to a backup from before a job runs it again for a client that had heard nothing of it, as it did before this fix. The first run went with the history that was given up.

## Still open
After more than 256 such jobs the client is refused, as before, and the test expects that. Nothing has run or is lost. A kernel that must never run a job twice cannot be sure of every id in bounded memory.
