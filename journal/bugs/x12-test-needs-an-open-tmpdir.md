# x12: a test failed as root if `TMPDIR` was closed to others
**Showed:** `TestAnOldFileIsKeptBesideItsPlace` failed if `TMPDIR` could not be written by all.

**Cause:** it becomes another user, for whom the files are staged in `TMPDIR`. The system was right.

**Found by** the search for bugs at a93e484.

**Fix:** it gives that user a `TMPDIR` of their own. It checks all that it did. **Cost:** none.
