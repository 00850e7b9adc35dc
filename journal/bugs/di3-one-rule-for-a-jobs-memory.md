# di3: one rule for what counts against `--memory`

**The problem.** [bq2](bq2-readers-thrash-under-a-memory-limit.md), [bq3](bq3-read-only-shared-memory-passes-the-limit.md), [bz3](bz3-shared-memory-of-an-ended-maker-passes-the-limit.md) and [ca3](ca3-mapper-of-one-page-is-killed.md) had one cause.
The limit counted frames on the kernels where the job had a process, so the sum depended on placement. The first fixes left out some copies, chosen by a flag or by the mapping's protection, and each missed a case
([bz1](bz1-written-and-read-pages-count-twice.md), [bz2](bz2-read-only-consumer-counts-twice.md)). New tests showed more of the kind: three readers of 5 MiB of shared memory, or of a mapped file, were killed under 8 MiB.
So were three forks of a heap that is on another kernel, and three small forks that moved whole. A fork that wrote all that it shared, and ended, passed the limit.

**The rule** is that a page counts once (`vm/weigh.go`, `proc/reckoning.go`). It rests on the page protocol: either one kernel owns a page, or the home has it too.

| | counted by |
|---|---|
| a private page | its owner, or its home. Any other frame of it is a copy, also for a fork that shares that frame |
| shared anonymous memory, a memfd | its home, which knows its own frames and the pages that others own, whatever the protection and wherever the job runs |
| another file that is mapped to write | what the job's kernels have alone, and the largest set of copies. That is never more than before |

Nothing is dropped for a limit any more. An object is divided among its mappers by the pages that each has touched, and the kills for a full pool or disk use the same division.

**Growth must still be seen in time** ([r1](r1-memory-limit-is-passed-in-silence.md)). The reports stay an upper bound that costs no time for each page. Two things grow unseen by them: a store to a page that a fork has shared,
which now counts as growth; and shared memory that leaves one kernel's report while the job maps it elsewhere, which the ledger keeps until a count finds it gone.

**Forks that move whole** get pages of their own. So under a limit, one that shares more than a sixty-fourth of it goes without its pages, which are then copies.

**Not chosen.**
- To charge shared memory at its home, to the job that made it. That kernel would report for a job that has no process there, and memfds would need a second rule.
- To ask the home about every mapped file. A job that maps a large file of another's, and touches one page, would be killed for all of it.
- To leave out the pages that a fork has brought along. Once the parent had written its own, they would count nowhere.
- To count a job with shared memory all the time. A count takes time for every page.

**Left.** Many small forks that move whole can each add up to a sixty-fourth. A kill takes two counts in a row, because a private page that moves during one can be met twice.

**Test.** `TestAPageCountsOnceAgainstALimit`, `TestNoMemoryEscapesALimit` and `TestSharedMemoryWeighsOnThoseWhoTouchIt`, in the simulator. The readers of bq2 moved 140 MiB of pages there before, and now less than 16.

**Cost.** A count of a job with shared memory takes a second round trip, and waits for that memory's home. A memfd that is mapped only to be read now counts. A large fork under a limit makes its calls from afar.
