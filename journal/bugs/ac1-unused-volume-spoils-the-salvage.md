# ac1: an unused volume spoilt the salvage

**How it showed.** No chip could be made of a salvage that had a volume which no job had mounted.

**Found by** a model that tested the operator's tools at 0b1bbdee.

**Cause.** The import mounted it, which made a top directory that the archive lacked.

**Fix.** That of t1. It also opens the archives that have been written already.

**Test.** `TestSharedFilesGoThroughGiveUps`.

**Cost.** None.
