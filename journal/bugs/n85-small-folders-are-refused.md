# n85: hosts refused the smallest folder, once guests had filled their share of the disk

**How it showed.** Three hosts had 150 MB free of 540. A guest wrote 15 MB, until ENOSPC. With 114 MB free, a job with a folder of 100 bytes was then refused.
**Found by** a third tester of the clients, who attacked the fix of [n59](n59-folders-that-fit-fill-the-disks.md).

**Cause.** That fix reserved a quarter of the whole disk, up to 128 MiB. But the logs set aside only a quarter of what was free when they began, and guests may use the rest.

**Fix.** The reserve is reckoned as theirs is, from the room that the supervisor found. It notes that in the state folder.

**Test.** `TestAHostsOwnFoldersLeaveRoomForTheLogs`, in test. **Cost.** One more small file.
