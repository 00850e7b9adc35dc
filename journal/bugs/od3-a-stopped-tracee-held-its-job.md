# od3: a stopped tracee held its job

**Found by** a model that tested the fixes of what a job leaves running.

**How it showed.** An idle tracer and its tracee held their job until its timeout.

**Cause.** The census took a stop for a tracer for a wait for the chip's own work, or for a thread that was busy.

**Fix.** A thread that has reported its stop is asleep.

**Test.** The four `traced` cases of `TestEveryIdleWaitLetsItsJobEnd`.

**Cost.** None.
