# m9: a job that tidied `/tmp` unhooked another job's mount

**How it showed.** One job had `--mount out:/tmp/ci/out`, and another ran `rm -rf /tmp/ci`. The first then wrote into the shared `/tmp`, and ended with 0 and no file in `out`.

**Found by** the search for bugs at a93e484.

**Cause.** A mount is known by a directory and a name, and only the job that had it knew not to take those away.

**Fix.** Each name on the way to a mount point in the shared volume is staked at its home, from before it is looked up until the job has ended (`internal/kernel/fs/stake.go`). So is each name that a symbolic link on that way leads through. To remove, rename or replace a staked name fails with EBUSY.
A job may still rename a directory that only it has staked.

**Tests.** `TestAnotherJobCannotUnhookAMount` and `TestAnotherJobCannotUnhookAMountBehindALink`.

**Cost.** One round of messages for each such name when the job starts, which needs two kernels for it to be running.
