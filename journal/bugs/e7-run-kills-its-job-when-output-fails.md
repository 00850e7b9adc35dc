# e7: when `run` could not write its output, it threw the job and its files away

**How it showed.** `run --dir p ... >/dev/full` ended at once with 125, and `p` was empty. So it did when another program made the pipe non-blocking.

**Found by** the search for bugs at a93e484.

**Cause.** A client that cannot write leaves the job for `attach`. But the chip of `run` ends with the command.

**Fix.** If no other client can come, the rest of that stream is read and dropped, the job and its copy-back are seen through, and the status is 125. EAGAIN, on input or output, is no failure: the call is tried again.

**Tests.** `TestRunOutlivesItsFullOutput` and `TestAnOutputThatTurnsNonBlocking`.

**Cost.** None.
