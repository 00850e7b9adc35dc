# A process that could not be looked at was taken to have ended

**How it showed.** With no descriptor to spare, `HasEnded` was true of a running process. It was found by reading.

**Found by** a model that read the plumbing of 0b1bbdee.

**Cause.** Every failure to read `/proc/PID/stat` counted as an end.

**Fix.** If the process can still be signalled, it has not ended.

**Test.** `TestALackOfDescriptorsEndsNoLife` in internal/control/chip/process.

**Cost.** None.
