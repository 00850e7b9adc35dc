# ad7: zeros that were stored through a mapping stayed in memory

**How it showed.** With `--host-memory 300MiB`, a guest reserved 20 MiB of a file in `/tmp` at a time, mapped them and filled them with zeros. `fallocate` failed with `ENOSPC` before it had 300.

**Found by** a model that read the fixes of memory at 6d5399bb.

**Cause.** A reserved page stays in memory while it is all zeros, until it is written. Only `write` was seen to do that.

**Fix.** So is the first store to the page (`vm/dirty.go`).

**Test.** `TestZerosThatFillAReservationThroughAMappingLeaveMemory`.

**Cost.** None.

**Left.** By the code, zeros that another kernel stores still leave the page reserved, since its home cannot tell them from a page that was only sent ahead.
