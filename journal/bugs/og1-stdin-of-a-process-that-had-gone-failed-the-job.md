# og1: a job whose stdin was `/proc/PID/status` got 125 if that process ended first

**Found by** a model that tried the fix of of4, which caused it.

**Cause** The seek that gives unread bytes back fails with `ESRCH` then, and any failure passed for another reader.

**Fix** That error is no conflict, since nobody can read those bytes.

**Test** `TestInputFromAProcessThatHasGoneIsNoConflict`.
