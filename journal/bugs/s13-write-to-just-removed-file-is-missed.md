# s13: a write to a file that had just been removed was missed (K14)

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Showed** The host removed a file, wrote to it and closed it, within 50 ms of a job's open. The job kept the old bytes, with status 0. The manual had this as a limit.

**Cause** The server heard of the open after the file had gone, and no program was left to show it in `/proc`.

**Fix** An open waits until the server holds the file: see [s23](s23-synced-write-to-moved-file-is-thrown-away.md). The search in `/proc` and the record of departures are deleted.

**Tests** `TestAFileIsTheSameFromTheMomentThatItIsOpened`.

**Cost** As for s23.
