# aj6: a lock of a stream did not order the folder's files

**How it showed.** A job and the host each added 200 to a counter under `flock(0)`. It ended at 200 to 396, with status 125. 0b1bbdee had it.

**Found by** a model that tested the fixes of af1 to af12.

**Cause.** Such a lock went to the client at once, and its answer came back at once.

**Fix.** It waits until the host has the job's changes, and its answer goes through the gate for input.

**Test.** `TestALockOfAStreamOrdersTheFolder`.

**Cost.** Two round trips to the folder for each such call.
