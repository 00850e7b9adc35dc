# An attach that fails forgets a thread that is traced

A parent's `PTRACE_SEIZE` raced its child's `PTRACE_TRACEME`. The attach got `EPERM` and dropped the tracer's record, which by then was the one that the child had made.
At its first stop the child found no tracer, and died of the signal. A followed clone or an exec makes such a record too. Found while writing `spec/tracing`, where it is `DropAnyRecord`.

**Fix.** An attach drops only the record that it made.

**Test.** `TestFailedAttachKeepsATracee`, which failed with 6 seeds of 6.
