# n153: a full host backed again the pages that it had been given back

**How it showed.** A kernel had once run 600 small processes. Its host of 512 MiB then took in a stand-in of 260, and the small processes ran again. Nothing went to the disk, Linux killed an instance for the host's control group, and a kernel was left with no leader.

**Found by** an independent tester of the fix of [p2](p2-stand-in-exceeds-host-memory.md#heirs-and-stand-ins-that-grow).

**Cause.** Only a block that was all free could overflow. Small processes have single frames, and those that had been trimmed were handed out again without a question. So were the free pages of a block that was partly in use.

**Fix.** While the host is full, such pages are passed over, and the frame comes from a block on the disk (`isCrowded`, in internal/riscv/overflow.go). Free pages on the disk are used first, so that the file grows no more than it must.

**Test.** `TestAFullHostBacksNoFramesThatItWasGivenBack`. The first case then kept to 489 MiB, and nothing was killed.

**Cost.** A core asks whether the host is full for each 2 MiB that it backs again, as it did for new ones.
