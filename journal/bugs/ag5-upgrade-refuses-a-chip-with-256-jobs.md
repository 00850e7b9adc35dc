# ag5: an upgrade from 0.2.0 refused a kernel with 256 uncollected jobs

**How it showed.** The upgrade failed, and left the old chip. It came with the fix of t2, and no release had it.

**Found by** a model that tested the operator's tools at 6df93649.

**Cause.** A job's files are read by two more jobs at its anchor, and a kernel with that many takes none.

**Fix.** Only jobs with no client count. So for the time, enough of them are given a client that peeks.

**Not chosen.** Discarding each job on the copy once it has been read, which leaves no way to read the first.

**Test.** `TestAKernelFullOfJobsIsUpgraded`.

**Cost.** None. With 256 jobs the upgrade took 43 s on four busy cores.
