# oc2: locks on a FIFO excluded nobody

**How it showed.** Two opens of one FIFO were both granted `LOCK_EX`.

**Found by** a model that tested the fixes of `rookery riscv64` that followed c3ad71be.

**Cause.** Since ya16's fix each open had a table of its own.

**Fix.** A job's ends of one pipe have one table, and the client takes those locks that a description owns.

**Test.** `TestAFIFOIsTheHostsOwn`, "locks".

**Cost.** A round trip for each such lock.

**Left.** A process's record locks on a FIFO exclude only its own job.
