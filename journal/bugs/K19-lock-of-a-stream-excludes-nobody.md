# K19: a lock of a stream could exclude nobody

**Found by** the models that wrote the streams, which listed it as a limit.

**How it showed.** `flock 1` succeeded while the job had no client, and a lock that ended with its client went unreported.

**Cause.** Only a client can lock the file.

**Fix.** A lock waits for a client, and the job shows as `blocked`. A job that held one when its client was lost ends with 125.

**Test.** `TestALockOfAStreamNeedsAClient`.

**Cost.** A detached job that locks its stdin waits for `attach`. The 125 also comes where the user's shell has kept the description, and so the lock.
