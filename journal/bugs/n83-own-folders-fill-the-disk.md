# n83: a host's own clients filled its disk with their folders, and the chip stopped

**How it showed.** Store and state shared a disk of 200 MB. After 49 jobs, each with a new folder of 4 MB, nothing was left, and the next job found no room in the logs.
**Found by** a second tester of the clients.

**Cause.** The bound of [n59](n59-folders-that-fit-fill-the-disks.md) held only for folders from other machines.

**Fix.** It holds as well for the files of a folder that is taken in, and for a program that is carried in. The job is refused, and its files are not kept. A job that brings nothing new still starts.
`run` has no such bound, since its chip has no other job.

**Test.** `TestAHostsOwnFoldersLeaveRoomForTheLogs`, in test.

**Cost.** The last 128 MiB, at most, of the store's disk take no folder, even if the logs are on another. Each new file costs some calls of `statfs`, which were not timed.
