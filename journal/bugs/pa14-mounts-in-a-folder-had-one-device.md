# pa14: `rm --one-file-system` emptied a mount in the folder

**Showed** `find -xdev` and `rm -rf --one-file-system` went into a tmpfs that the host had mounted there.

**Found by** a model that tested live folders at c3ad71be.

**Cause** `st_dev` was the folder's for every file.

**Fix** Each inode has the host's device, and the host's number unchanged. A copy of a folder shows the original's device, so only there are the numbers still mixed.

**Test** `TestAJobSeesTheHostsNumbersAndDevices`.

**Cost** Eight bytes in the attributes.

**Left** The job's `/proc/self/mountinfo` does not list such mounts.
