# ak14: a job near its `--memory` waited for a kernel that it had left

**How it showed.** In a staged run, it stood still while that kernel was blocked. That came with the fix of [r1](r1-memory-limit-is-passed-in-silence.md).

**Found by** a model that read the fixes of the kernel at 6df93649.

**Cause.** A count asked every kernel that had ever reported.

**Fix.** A kernel leaves the ledger with its report that the job has gone.

**Test.** `TestAMemoryLimitNeedsNoKernelThatTheJobHasLeft`, which failed before.

**Cost.** None.
