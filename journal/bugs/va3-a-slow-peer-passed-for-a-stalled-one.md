# va3: a server that read slowly lost most of what a job had sent

**Showed** A job wrote 4.4 MB, closed and ended. A server that read 10 KB a second was reset after 68 s, and the status was 0. For a detached job nothing was said at all.

**Found by** a model that tested the clients at c3ad71be.

**Cause** A stall was judged by the return of a write. Linux wakes a writer only when a third of its buffer is free, which can be over a megabyte. A gateway's notes also went only to its own process.

**Fix** At the deadline the gateway asks Linux whether the peer has acknowledged anything, and goes on if so. If it does give up, it tells the anchor, which fails the job and tells the command that waits for it.

**Test** `TestOnlyAPeerThatStallsLosesWhatAJobHasSent`.

**Cost** A job whose peer stalls ends with 125, where it had 0 and a note.

**Left** A peer's reads show only when its window opens again. With a receive buffer of megabytes, one that reads a few KB a second can still look stalled. It then fails the job.
