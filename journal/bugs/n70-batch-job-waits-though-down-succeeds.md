# n70: a batch job still never ended beside a frozen host

**How it showed.** `rookery host` was frozen on the node of the batch script. The program had ended, and the job kept its nodes.

**Found by** a tester of the fix of [n53](n53-batch-job-waits-for-a-frozen-host.md).

**Cause.** The script ended the step only if `down` failed. That stops the instances of its own host without `rookery host`, and does not fail for a host that the others have removed either.

**Fix.** After a `down` that succeeds, the step has ten seconds to end, and is then ended too.

**Test.** `TestABatchJobEndsThoughItsFirstHostIsFrozen`.

**Cost.** A job ends up to a second later.
