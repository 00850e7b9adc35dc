# ua2: in a PID namespace a tracer's `waitpid` for an ended tracee gave `ECHILD`

**How it showed.** Every seeded job is in such a namespace, so a tracer that waited by id a moment late failed there.

**Found by** a model that tested the kernel's calls at c3ad71be.

**Cause.** A thread's number is given back as it ends, while its tracer still has the report. The number then named nobody.

**Fix.** `wait4` and `waitid` take a number for the pid that last had it, unless that pid has another by now. Only children and tracees match a wait, so nothing else can be meant. Keeping a zombie for each tracer was the other option, and needs a protocol.

**Test.** `TestATracerWaitsByIDForATraceeThatHasEnded`.

**Cost.** None.
