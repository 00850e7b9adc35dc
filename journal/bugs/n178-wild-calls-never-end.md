# n178: a job of wild calls did not end

**How it showed.** At 92d0728, in a full run of the tests, the first job of `TestGrind` (`grind 1 0.02 wild`) had not ended after five minutes. It takes about 15 s. The chip's state was not kept.

**Found by** that test.

**Cause.** Not known. The same job then ended in each of more than 200 runs on 40 chips at once, and the test passed 18 times of 18.

With random seeds, on a crowded host, 5 runs of 154 hung, those of seeds 2440, 10459 and 12708 among them. In the two that were looked at, one kernel span for ever inside one entry, and so did the instance that replayed it.
One stack had `sysRecvmmsg`, `buffers.probe`, `Accessor.Writable` and `Accessor.grow`; the other had `growing.Serve` (vm/grow.go). So a call seems to ask without end for its stack to grow.
Of one more run of each of those seeds, 2440 hung again, and 10459 hung at edd4859, so the bug is probably older than the fixes since. That seed 1 hung for the same reason is not shown.

Still open: all of it. No fix has been tried.

**Test.** `TestGrind`, which is unchanged, and test/open/n178-wild-calls-never-end. Either shows it only rarely.
