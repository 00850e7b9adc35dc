# n178: a job of wild calls did not end

**How it showed.** At 92d0728, in a full run of the tests, the first job of `TestGrind` (`grind 1 0.02 wild`) had not ended after five minutes. It takes about 15 s. The chip's state was not kept.

**Found by** that test.

**Cause.** Not known. The same job then ended in each of more than 200 runs on 40 chips at once, and the test passed 18 times of 18.
The job kills processes in mid-call and waits for them, so the first suspects are the waits between kernels that n107, n108, n109, n155 and n171 added.

Still open: all of it. No fix has been tried.

**Test.** `TestGrind`, which is unchanged, and test/open/n178-wild-calls-never-end. Either shows it only rarely.
