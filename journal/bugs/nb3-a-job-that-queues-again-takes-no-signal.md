# nb3: a job that was queued again ran no signal handler

**Showed** Ctrl-C did nothing to such a job, and `kill` ended it with no time to clean up.

**Found by** a model that tested the queue and limits on memory.

**Cause** Every thread of a job that waits for memory was held, whatever it had been sent.

**Fix** Each signal that asks for the end, and `kill` or `--timeout`, lets the job run until it has grown by an eighth of its limit, or 16 MiB. To let only handlers run would not do, since Python's only sets a flag.

**Test** `TestIdleJobsHoldUpNobody/one_that_waits_takes_a_Ctrl-C` and `one_that_waits_is_stopped`.

**Cost** That much is set aside for nobody, and may be a debt.
