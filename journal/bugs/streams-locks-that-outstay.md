# `close(0)` kept a `flock`, and `flock -w` did not time out with no client

**How it showed.** A job that locked its stdin file and closed it could not lock it by name. In a detached job, `flock -w 1 0` waited until `attach`.

**Found by** models that tested the fixes of the clients and connectors.

**Cause.** The job kept a reference to descriptor 0 for its offset, and the client kept its own. The wait for a client began again after each signal.

**Fix.** The job counts the offset itself, and at the last close the client closes a stdin that the job has locked. A wait for a client is interrupted as a wait for another holder is.

**Test.** `TestClosingStdinEndsItsLock` and `TestAWaitForTheLockOfAStreamTimesOutWithNoClient`.

**Cost.** Such a close waits for the client.

**Left.** The `flock` of a stdout that the job has closed lasts until the command ends.
