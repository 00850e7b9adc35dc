# Folders go in by hash, and come back through a staging folder

## The problem

A job sees a host folder as `/job`. Kernels are replayed, so whatever they read must be there, unchanged, for as long as a
log may name it. The host's folder is neither: the user goes on editing. So a folder is copied into a store, by content
hash, and the log names only the hash of its index. The bar was an unchanged folder of 100,000 files within 2 s, and 256
processes that open the same image without each parsing it.

All figures are from one 32-core VM with ext4, shared with other work; the load is given where it was noted.

## The index is read in place

An index is fixed-size records in breadth-first order, a hash table over (parent, name), and the names. Opening one checks a
header and makes three slices, and a lookup allocates nothing. Nothing else was built: any format that is decoded would be
decoded 256 times at start-up, and held 256 times.

## One file for each hash

Packs of many files, page-aligned, would need one mapping for a whole image. They were not built, because a kernel that
has just loaded a checkpoint or received a thread asks for a hash with no hint of its pack, and a store gains a pack with
every job. Loose files cost a mapping each, and Linux allows 65,530. So a process maps the first 8,191, then only large
files up to 16,382, and copies the rest into its own memory. An instance maps fewer if it has few descriptors ([n176](bugs/n176-used-file-is-damaged-in-place.md)).

## What a first take-in costs

A name in the store is trusted without reading the file, so the file must be on the disk before it has its name. Otherwise a
loss of power leaves a short file under a good name, and a wrong build later.

`BenchmarkTakeInUnchanged`, 100,000 small files, one run each:

| | first time | unchanged |
|---|---|---|
| `fsync` each file, 64 at once (commit 99f6be2) | 37.3 s | 0.36 s |
| no sync at all, 64 at once (unsafe; load 18) | 5.5 s | 0.38 s |
| no sync at all, 4 at once (unsafe; load 18) | 4.1 s | 0.39 s |
| write all, one `syncfs`, then rename all; 8 at once (load 6) | 4.9 s | 0.38 s |

The guess was that 64 syncs at once would share the file system's work. They reached 2,700 a second. `syncfs` also waits for
what other programs have written, so up to 256 files are still synced one by one. That threshold was not measured. A busy chip's own logs are among what others have written, so it grows by
one file for each 64 KiB that the host has yet to write. With 300 MB of that, 600 files came back in 0.25 to 0.29 s for 0.53 to 0.74 (three runs each, in turn).

The unchanged case is a `stat` of each file against a remembered (device, inode, size, mtime, ctime). A file whose ctime is
within 50 ms of the scan (2 s where the file system keeps whole seconds) is not remembered, since a second write in the same
tick would look the same.

That took every write to move ctime, which was wrong: stores through a mapping need not ([audit.md](audit.md)). So a file is not remembered
either if it is open for writing, or on tmpfs. There, 100,000 unchanged files now take 1.0 and 1.1 s, for 0.46 and 0.53 (in turn, load 87). What
the look for writers adds to a first time was lost in the noise.

That still took "cannot tell" for "no writer". Now a file is remembered only if a lease was granted, on a file system of a short list. Writing another user's
pages back, so that the next store moves ctime, would have spared reading them each time, but it does not cover a long `write` that is under way. On overlayfs
it is needed as well as the lease, which there overlooks a mapping whose descriptor is closed. What earlier builds remembered by the laxer rules was still believed,
so the rules now have a number, which is in the name of each list.

## Coming back

Applying each change as it arrives is simplest, and loses data: if the chip fails between the two halves of a rename, the
old name is gone and the new one has not come. So everything is first written to a folder inside the job's, and synced.
Then files are renamed into place, those directories are synced, and only then is anything removed. What is replaced or
removed has just been hashed and found equal to what was taken in, so it is still in the store. A replacement uses
`RENAME_EXCHANGE` and looks at what came out, so a write that lands after the check is swapped back.

That first version had two holes. A removal had no such guard, so a write between its last `stat` and its `unlink` was lost. And no look
can see a write that has yet to come through a descriptor that is already open. Now a removal too first renames the file to a hidden name,
and what came out is hashed again. Linux refuses a read lease on a file that is open or mapped for writing, so asking for one finds the
writers, and their file is kept as a conflict.

Leases tell nothing about another user's file, on NFS and SMB, or of a mapping on overlayfs. That was at first taken for "no writer", and a write
after the copy was lost. Taking it for a conflict would leave every old output of a build on NFS in its place. So the job's file gets the name, and the old
one moves to `.rookery-old-N`, where a late write still reaches it. On overlayfs that would leave such a folder after every build in a container, so there the
old files are looked for in `/proc/*/maps`, once, and those that nobody has mapped are removed.

Files live on the kernels that made them. Time from the job's last instruction until `exec` returned, for 2,000 small files
on another kernel than the anchor, three runs each, on a heavily loaded host:

| reads in flight | no delay | 1 ms added to every message |
|---|---|---|
| 1 | 0.64, 0.85, 2.31 s | 14.4, 15.3, 24.0 s |
| 32 | 0.32, 0.38, 0.45 s | 0.79, 0.83, 0.86 s |

The two differ only in the constant `readers` of `internal/kernel/job/sending.go`.

## A damaged store
A file of the store was trusted by its name, so one that the disk had damaged gave a guest wrong bytes, and importing it again changed nothing.
Now each is hashed when a process first maps it; above 128 KiB one process a minute does that for all, as for
[translations](shared-translations.md). A damaged file is put aside, and fetched again from another host or from
[the chip's own copy](bugs/e15-damaged-store-file-kills-the-chip.md). If there is none, the kernel that needs it halts, and says to import it again.
