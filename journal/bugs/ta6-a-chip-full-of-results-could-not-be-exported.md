# ta6: a chip that was full of uncollected jobs could not be exported

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** 125, "kernel 0 holds the results of 256 finished jobs".

**Cause** The export reads files by a job, which the anchor counted as any other.

**Fix** Such a job is a chore. It leaves no result, so the limit on results does not apply. A user's job, or one that outlives its client, is never one.

**Test** `TestAChipFullOfResultsIsExported`.

**Cost** None.

**Still open** An upgrade runs the old release's export. So a chip of 0.2.0 to 0.4.0 on which every kernel is full needs one job collected first. The upgrade refuses, and loses nothing.
