# af5: a stopped client held up `cp` and visitors

**How it showed.** With `exec --dir . make >build.log` stopped, `cp JOB:. copy` and `exec --in JOB ls -l` waited. It came with the fix of v3, and no release had it.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** A visitor waits for the job's output to reach its file, as the job does, and that wait had no bound.

**Fix.** A visitor that only reads gives the client five seconds, as `fstat` of the stream does, and then sees what any other job would. Its opens no longer make the job's writes wait.

**Test.** `TestAVisitorDoesNotWaitForAStoppedClient`.

**Cost.** None.
