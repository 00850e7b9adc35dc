# o1: one load thawed a whole stored file

**How it showed.** A load through an executable mapping of 1.4 GiB took the kernel far beyond `--host-memory`, and it stopped answering.

**Found by** a model that tested the chip's own files at 0b1bbdee.

**Cause.** A program's pages were all brought at once, with no look at the room.

**Fix.** That is done only if they fit, by the test that other kernels already made (`hasRoomForProgram`).

**Test.** `TestWhatIsKeptForFilesFitsInASmallHost/program`. Under a bound of 300 MiB, 0b1bbdee took 711, and this about 185.

**Cost.** A stored program of more than half a kernel's allowance starts more slowly.
