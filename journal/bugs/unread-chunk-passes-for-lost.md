# A chunk that could not be read for a moment passed for lost

**How it showed.** In the simulator, reads failed for 7 ms on all disks just as the seats checked their chunks. The leader then gave way every 5 s for a chunk that a backup needed, and that no seat would give, though two had it whole.
A real instance would have looked again at its next search for missing files. It was not shown on the real programs.

**Found by** seed 4 of `TestChaosWithChunks`, once the records of a log had grown by a byte.

**Cause.** A check that could not read a chunk had the same outcome as one that found it wrong.

**Fix.** Such a chunk is checked again whenever no other seat has given a copy.

**Test.** That seed, which is among those of every run.

**Cost.** One more read for each round of asking, while a chunk is unreadable.
