# ak10: `rename` and `MS_MOVE` gave other errors than Linux, and `IN_UNMOUNT` came late

**How it showed.** The random test of mounts took some errors as alike, and never unmounted its root. Made strict, it differed from Linux for 67 seeds of 1,000.

**Found by** its author, who had written it down as a limit.

**Cause.** A mount point was looked for before a loop, and a move looked at its source first. `umount` did not wait for its tmpfs to be freed.

**Fix.** The checks are in Linux's order, and `umount` waits for what it lets go of. The test compares every error, and unmounts its root.

**Test.** `TestRandomMountsDoAsOnLinux`; `rename_finds_a_loop_before_a_mount_point` and `watchers_have_heard_when_umount_returns` in guest/tests/mounts.c, which failed before.

**Cost.** Unmounting a watched tmpfs waits for every kernel.

**Still open.** Seeds 39, 254, 735 and 973 of those 1,000 differ, each after a whole file system was made read-only. Linux refuses that while a removed file is in use, and applies it in every namespace.
Both need a record of the file system that all namespaces share, and there is none. test/open/ak10-read-only-file-system shows them.
