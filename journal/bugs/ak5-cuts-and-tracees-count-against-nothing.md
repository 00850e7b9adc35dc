# ak5: histories of truncations, and ended tracees, counted against nothing

**How it showed.** Each truncation to a greater length than the last added to its file's history, and took time for all of it. In the simulator, a tracer kept 8,000 ended threads on a chip that has room for 4,000 zombies.

**Found by** a model that read the chip's own files, mounts and ptrace at 0b1bbdee.

**Cause.** Neither record was part of a kernel's overhead.

**Fix.** A cut replaces the last unless a mapping may have seen that, and what is left is counted. A tracer's record counts as a zombie does, against the tracer, and at once. A first version counted it only between windows, and one seed made all 8,000 unkilled.

**Test.** `TestAHistoryOfCutsGrowsOnlyWhileItIsReadAndIsCounted`, and `TestEndedTraceesCountAgainstTheirTracer`, which failed before.

**Cost.** A traced thread counts for 4 KiB more.
