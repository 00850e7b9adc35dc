# n53: a batch job never ended while one of its hosts was frozen

**How it showed.** Under deploy/rookery.sbatch the program had ended, and the job kept its nodes.

**Found by** a tester of many hosts.

**Cause.** `down` gives up on a frozen host, and the script then waited for all hosts to end.

**Fix.** If `down` fails, the script ends the step. [n70](n70-batch-job-waits-though-down-succeeds.md) has the rest.

**Test.** `TestABatchJobEndsBesideAFrozenHost`.

**Cost.** Such a host is killed, and does not stop cleanly.
