# n275: `salvage` trusts a log in use, though it is of a history that was given up

**How it showed.** A chip was put back to a backup, and went on. Its folder was then mixed by hand: two disks of the current history were set aside, and the only one in use was a copy from before the restore.
`salvage` gave the jobs that had been given up and left out the current ones, with status 0. If the copy lags, it says that no job was found, with 0 too. Without that disk it gives the current ones.

**Found by** an attack on the fix of [n271](n271-salvage-prefers-a-history-given-up.md), of which it is the reverse.

**Cause.** That fix leaves out a disk that was set aside if it has parted ways with one in use (`readCopies`). A lineage shows that two histories have parted, but not which was given up.

**Still open.** No fix was tried: it was found too late to test one. To rank the two histories by their terms gives n271 again, which hosts came to by themselves, so the fix of n271 stays.
`salvage` could give both histories, or say that it has left one out and end with 1. It changes no log, so the current jobs can still be had by moving the old disk away.

**Reproducer.** [test/open/n275](../../test/open/n275-salvage-gives-a-history-given-up).
