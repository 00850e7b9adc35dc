# kf2: a process that was killed in a long `read` went on to read it all

**How it showed.** A job with `--memory 50m` read 1,200 MiB by one call. It was killed, but the host had held 1,335 MiB of its 512 by then. c3ad71be does the same.

**Found by** a model that tried the rules of who is killed.

**Cause.** The loop over a read's pieces never looked whether its thread had been killed.

**Fix.** It ends at the next piece, as on Linux. Another signal still lets a parked job finish its read, since a short count from a file would be wrong.

**Test.** A scene of `TestIdleJobsHoldUpNobody`.

**Cost.** None.
