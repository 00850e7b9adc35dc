# nb6: one large `read` of a dormant job killed another

**Showed** A job that had given its memory back read 350 MiB by one call. The job that had been given the memory was killed.

**Found by** a model that tested the queue and limits on memory.

**Cause** A job was parked only between calls, and the killer knew of no limits.

**Fix** No job is a victim for what its limit covers ([who-is-killed.md](../who-is-killed.md)).

**Test** `TestWhatFittedLives`.

**Cost** See [the design](../who-is-killed.md#what-it-costs).
