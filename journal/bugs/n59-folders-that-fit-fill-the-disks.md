# n59: folders that each fitted filled the other hosts' disks

**How it showed.** Two hosts of three had 200 MB for store and state. After 49 jobs, each with a new folder of 4 MB, they had 1 MB left. The next job's input found no room in the logs, and four kernels of six stopped.
**Found by** a second tester of the clients, who attacked the fix of [n23](n23-refused-job-fills-the-stores.md).

**Cause.** A receiver left a quarter of the room that it found, and each found less than the last.

**Fix.** A job's folder from another machine must also leave 128 MiB, or a quarter of the disk if that is less. Otherwise the job is refused, and those that run go on.

**Test.** `TestFoldersThatEachFitLeaveRoomForTheLogs`. **Cost.** A host with less room than that takes no new folder.

A client on a host puts its own folders in that host's store with no such bound, as it might write any file there. If that fills the disk of the logs, those instances stop until room is made, and lose nothing ([c11](c11-no-restart-when-room-is-back.md)).
