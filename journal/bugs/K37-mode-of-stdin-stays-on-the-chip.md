# K37: a mode or time that was set on stdin did not reach the host

**How it showed.** `fchmod(0, ...)` succeeded, and the host's file kept its mode.

**Found by** the model that mended the streams, which wrote it down as a limit.

**Cause.** Only outputs passed such changes on.

**Fix.** The client makes the change, and the call returns its result.

**Test.** `TestTheModeAndTimesOfStdinReachTheHost`.

**Cost.** The call waits for a client.

**Left.** Status flags act on the job's calls, and other programs that share the description do not see them: see [test/open](../../test/open/K37-status-flags-stay-the-jobs-own).
To pass them on was not built. `O_APPEND` would have to take its turn in the transcript, be repeated for each `attach`, and be undone around the client's own writes by position. `O_NONBLOCK` needs a new question for each kind of stream.
The job's own writes and reads already follow the flags, so that risk was not taken for what other programs see.
