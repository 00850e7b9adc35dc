# bf3: the draft of a killed export outlived the next export

**Found by** a model that tested the operator's tools at 8e51c2cd.

**Cause** An empty draft was spared, since its writer might have yet to lock it. That of an export which waits for jobs is empty.

**Fix** Any draft that can be locked is removed. A writer that finds its own gone once it has the lock makes another.

**Test** `TestAnExportThatDiesLeavesNoDraftForLong`, which used to put a byte in each draft.

**Cost** None.
