# s24: a file that was moved just after its open went stale

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Showed** The host moved `new/N` to `cur/N` within 50 ms of a job's open, and wrote it seconds later. The job's descriptor showed the old bytes and no link, with status 0.

**Cause** The server could not find the file, so the gateway took it for removed, and nothing looked at it again.

**Fix** An open waits until the server holds the file: see [s23](s23-synced-write-to-moved-file-is-thrown-away.md).

**Tests** `TestAFileIsTheSameFromTheMomentThatItIsOpened`.

**Cost** As for s23.
