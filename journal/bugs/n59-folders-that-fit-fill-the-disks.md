# n59: folders that each fitted filled the other hosts' disks

**How it showed.** Two hosts of three had 200 MB for store and state. After 49 jobs, each with a new folder of 4 MB, they had 1 MB left. The next job's input found no room in the logs, and four kernels of six stopped.
**Found by** a second tester of the clients, who attacked the fix of [n23](n23-refused-job-fills-the-stores.md).

**Cause.** A receiver left a quarter of the room that it found, and each found less than the last.

**Fix.** A job's folder from another machine must also leave 128 MiB, or a quarter of the disk if that is less. Otherwise the job is refused, and those that run go on.

**Test.** `TestFoldersThatEachFitLeaveRoomForTheLogs`. **Cost.** A host with less room than that takes no new folder.

[n83](n83-own-folders-fill-the-disk.md) gave the same bound to a host's own clients, and [n85](n85-small-folders-are-refused.md) lowered it on a disk that was nearly full from the start.
