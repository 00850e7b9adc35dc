# o4: `fallocate` kept all zeros of a file in memory

**How it showed.** After a reservation of one page, writing zeros got `ENOSPC` at 176 MiB.

**Found by** a model that tested the chip's own files at 0b1bbdee.

**Cause.** The whole file was marked as reserved, for good.

**Fix.** Pages are marked, until they are written.

**Test.** `TestZerosAreStoredInAFileThatHasReservedALittle`, which failed at 0b1bbdee.

**Cost.** None.
