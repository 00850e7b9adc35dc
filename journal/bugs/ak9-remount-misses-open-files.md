# ak9: a remount missed the files that were open before a job's first mount

**How it showed.** `mount -o remount,bind,ro /var/tmp` succeeded though a file there was open for writing, and `fchmod` of an open one went on working.

**Found by** its author, who had written it down as a limit.

**Cause.** A job has no table until it mounts, so those files knew no mount.

**Fix.** They note their job. Its first remount of a mount that it was given has every kernel find them, and count them as uses (`fs/mount_adopt.go`).

Counting every open for writing by job and directory would have slowed jobs that never mount.

**Test.** `first_remount_binds_open_files` in guest/tests/mounts.c, which failed before. `remount_binds_open_files` holds the same steps against Linux.

**Cost.** An open file is 16 bytes larger. That remount sends a message between every two kernels, to see moving files arrive.

**Not covered.** By the code, an open that began before the job's first mount, and is still waiting for another kernel when the remount has asked them all, is missed.
