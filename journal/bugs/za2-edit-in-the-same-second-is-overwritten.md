# za2: on a disk with coarse times, an edit in the second of a job's write was never seen

**Showed** On ext4 with small inodes, and on sshfs, the host rewrote a file that a job had just written. The job read its own bytes, and overwrote the edit with status 0.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The server took the time that it had given the file for proof that nobody else had written it. Such a disk rounds that time to the one that the next writer gets.

**Fix** A copy is doubtful after a job's write unless the file has the very time that the job gave it, and after any change of a job's on a disk with coarse times. Its bytes are then compared after each event, until the clock has ticked. A file of over 1 MiB is compared once it has rested, and before each input, signal or lock.

**Test** `TestAnEditInTheSecondOfAJobsChangeIsSeen`, after a write, a large write and a touch.

**Cost** On such a disk, what a job writes is read back. A file of which the server has no view, as of over 64 MiB, is fetched again. Other disks pay only for files of other users.

**Second fix** An extended attribute that the host set within the second of the last change was not seen until the file changed again. The server now keeps those that the chip has, and compares them at each look at a file whose times are coarse or fresh.
That costs a `listxattr` for each such look, and memory only for files that have attributes. The test is `TestAnAttributeThatIsSetInTheSecondOfAJobsChangeIsSeen`.
