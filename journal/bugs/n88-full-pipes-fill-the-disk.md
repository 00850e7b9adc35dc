# n88: what pipes, sockets, message queues or semaphores held filled a small disk for good

**How it showed.** On a disk of 200 MB a guest left 180 MB of noise in any of those. The kernel's own instance saved it, its backups found no room, and after `down` the chip could not be started.
**Found by** a tester who attacked the fix of [n19](n19-output-and-links-fill-the-disk.md).

**Cause.** They are saved in a checkpoint's root, which was taken to be as large as the last. So the checkpoint seemed slight, and claimed no room.

**Fix.** What they have grown by since is part of the estimate. A first try counted extended attributes twice, and a kernel full of them was never saved. A checkpoint that does not fit is put off, as for a heap. If no kill then helps, the kernel is slowed down: see [n89](n89-unsaveable-kernel-crawls.md).

**Test.** `TestFullPipesCannotFillTheDisk`, in test. **Cost.** A kernel with much in its pipes is saved less often.
