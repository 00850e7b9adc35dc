# K65: `replay` waited for ever for a host that went away between two calls

**How it showed.** A host answered that it lacked a file, and was gone when it was asked again.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** Only the first call of a replay gave up (n284). It then fetched as a kernel does.

**Fix.** No fetch of a replay waits.

**Test.** `TestAReplayDoesNotWaitForAHostThatGoesAway` in internal/control/chip.

**Cost.** None.
