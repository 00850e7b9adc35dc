# n120: a long read through a shared offset returned bytes that were not adjacent in the file

**How it showed.** With no fault. Three processes shared one open file and read records of 1 MiB. Nearly every read gave 256 KiB pieces of different records.

**Found by** an independent tester.

**Cause.** A read is made in chunks of 256 KiB, and each took and gave up the description's offset by itself. Only a long write kept it.

**Fix.** A long read at the description's offset is a `caps.Series` too: its first chunk takes the offset, and its last gives it up. One that stops early, at a bad address
or a revoke, sends `ReleaseOffset`. In a process with several threads it also keeps the file open, as a long write does, so that a close or a `dup2` cannot cut it short.

**Test.** `reads_at_a_shared_offset_do_not_interleave` in guest/tests/opens.c, which `TestOpenFilesAcrossKernels` runs in the simulator. The case after it checks that a read which ends early frees the offset.

**Cost.** Other users of the offset wait for the whole read, as on Linux. With several threads, a read of a file into more than 256 KiB takes two more round trips to the open file's home, which is usually the caller's kernel.
`caps.Read` and `caps.Data` have new fields, in messages and checkpoints.
