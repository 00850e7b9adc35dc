# n40: one job with many small files took the last inodes of the state's disk

**How it showed.** The state was on an ext4 of 600 MB, with a fifth of its inodes in use. A job was given a folder of 45,000 small files. The chip stopped with 390 MB free, and `up` failed. **Found by** a tester of the operator's tools.

**Cause.** The second copies of jobs' files were bounded by bytes alone. A quarter of the blocks of an ordinary ext4 is as many as it has inodes.

**Fix.** A copy counts for at least the disk's free bytes for each free inode. So the copies take at most a quarter of the inodes too, and old ones make way as before.

**Test.** `TestManySmallFilesCannotTakeTheDisksInodes` in test.

**Cost.** On a small disk, fewer small files have a second copy.
