# bk4: a job's refused line was blamed on another job

**Found by** a model that tested the fixes of aw4 and aw5 on full disks. 0.2.0 has it too.

**Showed** One job kept logging on a full disk. Another appended a line to that log, and its `fsync` and its status were 0. The line was not in the host's file.

**Cause** A round of a flush merges all jobs' writes to a file, and its changes bore only the mount of the last writer. Only that job heard of the result.

**Fix** The file's home keeps the mounts that have a part in each round. Its changes carry them, and each gets the problem, the note and the refusal. A conflict is reported by the same code, but has no test with two jobs.

**Rejected, by reading** To flush whenever another job writes: two loggers would pay a flush for each line, and one that never rests could hold up the other.

**Test** `TestEachJobWithAPartInARefusedFlushIsTold`.

**Cost** One more field in a flush. All the jobs of a round that fails end with 125, also one whose own bytes fitted.
