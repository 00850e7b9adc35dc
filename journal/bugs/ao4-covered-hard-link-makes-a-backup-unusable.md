# ao4: a hard link beneath a mount made a backup unusable

**How it showed.** A job wrote to a file of its root that had a second name beneath one of its mounts. `export` ended with 0, and `up --from` refused the archive. It came with the fix of t2, and no release had it.

**Found by** a model that tested the fixes of backups.

**Cause.** The bytes went under the covered name, which the export leaves out, and the other name was a link to that.

**Fix.** The first name that is not covered gets the bytes.

**Test.** `TestOddJobsGoThroughBackups`.

**Cost.** None.
