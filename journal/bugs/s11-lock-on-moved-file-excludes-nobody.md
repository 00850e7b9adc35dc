# s11: a lock on a moved file excluded nobody

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Showed** The host locked `new/N` and moved it to `cur/N`, within 50 ms of a job's open. The job's `flock` then succeeded too.

**Cause** The server heard of the open after the move, and could not find the file. The gateway took that for a removal, and granted the lock with none on the host.

**Fix** An open waits until the server holds the file: see [s23](s23-synced-write-to-moved-file-is-thrown-away.md).

**Tests** `TestAFileIsTheSameFromTheMomentThatItIsOpened`.

**Cost** As for s23.
