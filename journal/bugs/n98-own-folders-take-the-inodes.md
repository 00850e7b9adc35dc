# n98: folders of small files took the last inodes of the disk, and the chip stopped

**How it showed.** Store and state shared a disk with 8,000 inodes. Jobs brought new small files until none was left. Instances failed with 555 MB free, and so did `up`.
**Found by** a tester who attacked the fixes of [n40](n40-spares-take-the-inodes.md) and [n83](n83-own-folders-fill-the-disk.md).

**Cause.** The room that folders leave to the logs was reckoned in bytes alone.

**Fix.** The store's room is the smaller of the free parts of its disk's blocks and inodes.

**Test.** `TestAHostsOwnFoldersLeaveInodesForTheLogs`, in test. **Cost.** Up to a quarter of a small disk's inodes take no folder.
