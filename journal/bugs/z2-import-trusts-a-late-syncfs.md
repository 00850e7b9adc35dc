# z2: an import named files that the disk had refused

**How it showed.** The store's disk failed write-backs during an import, and another program's `sync -f` heard of it first. The import ended with 0, and thousands of files were wrong after a remount.

**Found by** a model that tested what the code assumes of the outside at 0b1bbdee.

**Cause.** Files were closed unsynced. Later each was opened again and synced, or for many only the file system was. Linux tells a failure once to descriptors that come later.

**Fix.** A batch keeps each file open until it has synced it through that descriptor, 128 at a time, and a failure sticks. `SyncAll`, with its guess from `/proc/meminfo` of when `syncfs` is faster, is gone.

Opening the descriptor for `syncfs` before the first write was the advice. It would do on ext4, but FUSE gets no FSYNC from a `syncfs`, and overlayfs may not pass the error on.

**Test.** `TestNoFileIsNamedThatTheDiskHasRefused`, on ext4 over a thin device. At 0b1bbdee it failed for 3,000 files, and also for one: a reader's `fsync` takes the error just as well.

**Cost.** An import of many files makes an `fsync` for each, 32 at once, in place of one `syncfs`.
