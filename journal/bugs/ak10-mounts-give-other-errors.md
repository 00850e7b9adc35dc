# ak10: `rename` and `MS_MOVE` gave other errors than Linux, and `IN_UNMOUNT` came late

**How it showed.** The random test of mounts took some errors as alike, and never unmounted its root. Made strict, it differed from Linux for 67 seeds of 1,000.

**Found by** its author, who had written it down as a limit.

**Cause.** A mount point was looked for before a loop, and a move looked at its source first. `umount` did not wait for its tmpfs to be freed.

**Fix.** The checks are in Linux's order, and `umount` waits for what it lets go of. The test compares every error, and unmounts its root.

**Test.** `TestRandomMountsDoAsOnLinux`; `rename_finds_a_loop_before_a_mount_point` and `watchers_have_heard_when_umount_returns` in guest/tests/mounts.c, which failed before.

**Cost.** Unmounting a watched tmpfs waits for every kernel.

## A tmpfs that is made read-only
**How it showed.** Seeds 39, 254, 735 and 973 of those 1,000 still differed. Linux refuses such a remount while a removed file is in use, and applies it in every namespace.

**Cause.** Each namespace has its own copy of a file system's flags.

**Fix** (fs/mount_spread.go). A remount first asks every kernel for writers in any namespace, and for removed files that are open. Once it has succeeded, the tmpfs's anchor has every table follow. All 1,000 seeds now agree.
One record that all namespaces share would be exact under races too, but each write would need a grant of it.

**Test.** `a_tmpfs_is_read_only_in_every_namespace_or_in_none` and `a_removed_file_that_is_in_use_keeps_its_tmpfs_writable` in guest/tests/mounts.c.

**Cost.** A remount of a tmpfs without `MS_BIND` waits for every kernel.

**What remains,** by the code: a writer or a new namespace that begins elsewhere during the remount can miss it, and a removed directory is overlooked once its kernel has [forgotten it](n131-proc-shows-an-old-name.md). Other file systems are still remounted for one namespace.
