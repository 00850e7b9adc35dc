# a11: without a lease, a change to the translation cache changed results

**How it showed.** On a store where `F_SETLEASE` fails, another program changed a file of the cache in place. A running guest then printed wrong sums, with status 0.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** A file for which no lease could be held, or which came after `mostLeases`, stayed mapped with no guard.

**Fix.** Such a file is read into private memory. The checksum is taken of that copy, and the copy is what runs.

**Test.** `TestAFileWithoutALeaseKeepsItsBytes`, in internal/riscv/jit.

**Cost.** On such a store each instance has its own copy of each translation that it runs: 146 MB for `cc1`. Nothing changes on a local disk.
