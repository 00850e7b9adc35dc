# n19: kept output, or symbolic links, filled a small disk for good

**How it showed.** On a disk of 300 MB, detached jobs printed 60 MB of noise each. Or a guest made symbolic links with long targets. With no fault the instances ran out of room, and after `down` the chip could not be started. **Found by** a tester of the operator's tools.

**Cause.** Only the pages of files were claimed and refused, and only processes were killed. What else outlives a process was bounded by memory alone, and was not in the estimate of a checkpoint.

**Fix.** Names, targets of links, extended attributes and kept output count as files (`Memory.Keep`). A new name or attribute waits for room and is refused as a write is. While the disk is short a job keeps 1 MiB of output,
and beyond that its writer waits for a client. Such output, long links and attributes grow by about 1 MiB in a window, since only the next can say that there is no room. While it is full, a kernel that has uncollected jobs refuses a detached one.

**Test.** `TestWhatOutlivesProcessesCannotFillTheDisk` in test.

**Cost.** On a small disk a job without a client blocks sooner, `attach` finds less of the output that was already written, and kept output takes room from files. A name counts as 1 KiB until it has been saved. A checkpoint has one more number.
For queued messages and the bytes in pipes and sockets, see [n88](n88-full-pipes-fill-the-disk.md).
