# bh1: the note in a pipe blocked its writer's lock for ever

**How it showed.** In `writer | rookery exec cat`, a writer that took `lockf` around each record hung after the first. No release had it.

**Found by** a model that tested the fixes of the streams.

**Cause.** The fix of [bb2](bb2-notes-of-pipes-stay-for-ever.md) kept a lock on far bytes of the pipe. A lock of the whole file covers those too.

**Fix.** That fix is undone. The note must outlive a killed client, so no earlier release of the lock is sure.

**Test.** None of its own, since the code is gone. **Cost.** bb2 was open again.
