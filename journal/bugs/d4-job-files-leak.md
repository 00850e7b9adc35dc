# d4: an instance kept every file that it had read in memory

**How it showed.** Past 16,384 files, each job's new files stayed in the instance's anonymous memory for ever.

**Found by** the search for bugs at a93e484.

**Cause.** A Disk never forgets a file, and copied those beyond its share of mappings into anonymous chunks.

**Fix.** The chunks are files with no name in the store, which Linux can evict. Memory is used only where that disk has less than 4 GiB free, or is itself memory.

**Test.** `TestFilesBeyondTheMappingsCanBeEvicted`.

**Cost.** The copies take disk in the place of memory, until the instance ends.

Left open then, and [fixed since](../freeing.md): a Disk still forgets nothing, and the store keeps the folders of all jobs while the chip exists. To drop either, it must be known that no kernel and no replay names the file. A fix is possible, and was not tried. It needs a census of every kernel of every chip that shares the store,
and of every checkpoint and log on every seat, absent ones too. A file that is dropped too soon halts a kernel ([e15](e15-damaged-store-file-kills-the-chip.md)), which is worse than the disk that it takes.

An instance cannot run out of descriptors by this. It holds one for each file that it has mapped, for its lease, but maps only a share of its limit and copies the rest
(`TestAGuardedDiskKeepsToItsShareOfDescriptors`). Under a low limit the copies therefore begin sooner than they did: [n176](n176-used-file-is-damaged-in-place.md) has the figures. They now go to the disk of `TMPDIR` before they go to memory.

Two shorter ways were thought through, and not built. To drop a folder once its job is collected is wrong: a small kernel is seldom saved, so its log goes on naming jobs that are long gone.
To have `image prune` replay every seat, and keep what that reads and what the last state names, could serve a chip on one host that is down. But a backup of `instances/` would then name files that have gone.
And what an instance keeps open is now the last copy of a file that the store has lost.
