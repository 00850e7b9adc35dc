# f9: a job that filled memory through a mapped file left a chip that killed every later job

**How it showed.** A job stored to a sparse file in `/tmp` through `MAP_SHARED` until it was killed. The next job was killed at once, even one that only called `unlink`.

**Found by** the search for bugs at a93e484.

**Cause.** A store that gave a file's page a frame could not be refused, and so took the eighth that is kept for programs. The kill freed none of it.

**Fix.** A store to a hole of a file or a System V segment asks for room as a write does, on the disk too, and raises SIGBUS if there is none, as on tmpfs. The job is told why. A call that
writes there fails with EFAULT. No frames are given ahead unless there is room for them. Shared anonymous memory, which ends with its mappings, is as before: its process is killed.
Pages that exist already can still overdraw a kernel, by coming from another host. They go back if that has room (p3). If not, and its processes hold less than the eighth, the kernel goes into debt for them
and kills none, so the file can be removed. While it is in debt, a store that would draw in more must find room as a write does.

**Test.** `TestAFullChipGoesOn/mapped_0`, `TestPagesOfAnotherHostMakeWay/draw_back_5` and `TestAHostThatFilesHaveOverdrawnRunsSmallProcesses` (internal/kernel).

**Cost.** Such a store may wait for a loan, and a mapped file can no longer have the last eighth. A mapping's source has one more field.
