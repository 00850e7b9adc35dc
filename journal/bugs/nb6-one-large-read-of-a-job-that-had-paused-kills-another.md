# nb6: one large `read` of a dormant job killed another

**Showed** A job that had given its memory back read 350 MiB by one call. The job that had been given the memory was killed.

**Found by** a model that tested the queue and limits on memory.

**Cause** A job was parked only between calls, and the killer knew of no limits.

**Fix** No job is a victim for what its limit covers ([who-is-killed.md](../who-is-killed.md)). A long `read`, and `MAP_POPULATE`, wait between their pieces while the job is parked, unless a signal is due.

**Test** `TestIdleJobsHoldUpNobody/a_long_read_waits_its_turn`.

**Cost** See [the design](../who-is-killed.md#what-it-costs).
