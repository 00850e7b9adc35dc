# ap8: one job's umask shut later jobs out of their folders

**How it showed.** After a job with umask 077 and a folder below `/tmp`, jobs with `--user` could not enter theirs.

**Found by** a model that tested the promises at 6d5399bb.

**Cause.** The directories above a mount point were made with the job's umask, and those in `/tmp` are shared.

**Fix.** They get mode 755.

**Test.** `TestAJobsUmaskDoesNotShutTheWayToItsMounts`.

**Cost.** Directories that an earlier release has made keep their modes. `chmod` in any job mends them.
