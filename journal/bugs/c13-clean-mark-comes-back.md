# c13: a loss of power could bring back the mark of a clean stop

**How it showed.** In the simulator, with `crash`: after a clean stop, a resume and a loss of power, the chip started from that stop and said nothing, in 11 runs of 500.

**Found by** the search for bugs at a93e484.

**Cause.** A keeper removed its old segments without syncing the folder. An instance that was killed between removing its old log and syncing was open to the same, since the next process did not sync.

**Fix.** Every process but the first syncs its folder once it has removed what earlier ones wrote (`NewNode`, `dropOldSegments`).

**Test.** `TestTheMarkOfACleanStopStaysGone` in internal/sim.

**Cost.** One sync of a folder at each restart.
