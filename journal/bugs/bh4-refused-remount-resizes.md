# bh4: a refused remount resized a tmpfs

**How it showed.** `remount,ro,size=1m` of a tmpfs with a file open for writing gave EBUSY, and set the size all the same (P1, P29). 0.2.0 has it too.

**Found by** a model that tested the fixes of system calls.

**Cause.** The size was set before the search for writers.

**Fix.** It is set after that (`fs/mount_call.go`), which is also Linux's order of the two errors.

**Test.** `a_refused_remount_keeps_the_size` in guest/tests/mounts.c.

**Cost.** None.

**Left,** by reading: a writer or an unmount that comes during the remount can still have it refused with the size set.
