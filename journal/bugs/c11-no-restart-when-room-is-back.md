# c11: after the disk was full for a moment, the chip did not start again by itself

**How it showed.** A chip with a file of 100 MB ran with 80 MB free. Another program took those for six seconds. Both keepers stayed `failed`, though a restart by hand worked.

**Found by** the search for bugs at a93e484.

**Cause.** A failed instance waited for as much room as its whole folder held. A new process writes only its logs again, and nearly all of the folder is chains.

**Fix.** It waits for the size of its logs, and of a journal counts only what is alive. Its log says how much that is. A new leader's first checkpoint is put off if it does not fit: see [c1](c1-heaps-fill-the-disk.md).

**Test.** `TestAFailedInstanceWaitsOnlyForTheRoomOfItsLogs` in internal/instance.

**Cost.** None.
