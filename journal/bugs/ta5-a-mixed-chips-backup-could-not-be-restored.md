# ta5: the backup of a chip whose cores differ in memory could not be restored

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** `up --from` and `upgrade` failed with ENOSPC at 50,000 files, with gigabytes free.

**Cause** A kernel is home to one file for each 2 KiB of its core's memory. The import went round all kernels alike.

**Fix** Only those kernels take turns that have room for twice the archive's files, or else the largest. One that is three quarters full is passed over, and when all are, the emptiest goes next.
To move on at an ENOSPC was rejected: calls go in batches, and a directory's names stay where it was made.

**Test** `TestNoKernelGetsMoreFilesThanItTakes`.

**Cost** None on equal cores that have room. On a mixed chip, many files go to the large cores only.
