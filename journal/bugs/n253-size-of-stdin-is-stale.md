# n253: the size of a stdin that is a file stayed as it was when the job began

**How it showed.** If the host appended to the file while the job ran, a later `wc -c` or `tail` in the job answered for the old contents, with status 0. If it was cut short, `tail` printed nothing.
A regression from [n189](n189-redirected-file-cannot-seek.md): while the file was called a pipe, those programs read it.

**Found by** an attack on the fix of n189.

**Cause.** `fstat` and `SEEK_END` gave the size that the client had sent with the job.

**Fix.** Until the stream has ended they ask the client, and take only an answer to a question that was sent after the call began.

**Test.** `TestAJobSeesItsStdinGrowAndShrink`.

**Cost.** Two new messages, `Measure` and `Measured`, and a round trip for each such call. Like a read, it waits for a client that is stopped or out of touch, until that is taken for gone, after two minutes.
With no client, or if a signal has waited five seconds for one ([n261](n261-size-of-stdin-is-stale-under-a-signal.md)), it gives the last size that was known: `fstat` knows no `EINTR`, and to begin again would never end under a fast timer.

An independent attack measured stdin with clients that were detached, stopped, killed and replaced, with the same input and another, and through `--timeout`, `kill`, the job's end, take-overs and restarts: it found no hang, and n261.
