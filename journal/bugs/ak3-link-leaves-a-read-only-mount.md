# ak3: a link or a rename crossed mounts that differ

**How it showed.** After `mount -o remount,bind,ro /var/tmp`, `ln /var/tmp/f /root/g` gave the file a writable name. A tree could also be renamed from `/dev/shm` to `/tmp`, where it and its new files would never be stored. Linux gives `EXDEV` for both.

**Found by** a model that read the chip's own files, mounts and ptrace at 0b1bbdee.

**Cause.** All the mounts that a job was given counted as one.

**Fix.** They count as one only while their flags are the same, and `/dev/shm` never does (`sharesMount`).

**Test.** `no_link_leaves_a_given_mount_that_is_read_only` and `no_name_leaves_or_enters_dev_shm` in guest/tests/mounts.c. Both failed before.

**Cost.** `mv` into or out of `/dev/shm` copies, as on Linux.
