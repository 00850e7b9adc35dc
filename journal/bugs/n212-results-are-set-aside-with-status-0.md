# n212: a job's results were set aside, and its status was 0

**How it showed.** A detached job started a server with `>log`, waited for "ready" in that, and wrote `res` by a pipeline. Another job called the server, which logged that. `attach` then ended with 0, and `res` still had the last run's
result: the new one was `res.rookery`. Before the last fix of [n152](n152-product-of-an-unfinished-file.md) it came back under its name.

**Found by** an independent tester of that fix.

**Cause.** That fix took it that a job with an unfinished file has failed. One that leaves an idle server has not, and the server's file becomes unfinished if it is written before the job is collected.

**Fix.** The status becomes 125 if a finished file is set aside. To give it its name instead would bring n152 back, since the host keeps its own version of the server's file.

**Test.** `TestNothingPassesForMadeFromTheFileThatTheHostKeeps/n212`.

**Cost.** Such a job fails, though its results were most likely good. They are beside their places. `jobs` shows 0 until it is collected.
