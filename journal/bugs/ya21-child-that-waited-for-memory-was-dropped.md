# ya21: a child that waited for memory was dropped, with status 0

**Found by** a model that tested the suspects of a review at c3ad71be.

**How it showed.** While a host stood in for another, a job's last child waited in `mmap` with `MAP_POPULATE`. After 1.4 s the job ended with 0, and without its output.

**Cause.** A wait that was not known to be for an event counted only in a job with folders. In any other it passed for an idle server's.

**Fix.** That of [va4](va4-waits-for-a-folder-counted-as-sleep.md).

**Test.** `TestAJobWaitsForAProcessThatWaitsForMemory`.

**Cost.** None.
