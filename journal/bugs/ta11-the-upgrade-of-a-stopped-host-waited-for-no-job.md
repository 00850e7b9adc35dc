# ta11: the upgrade of a host that was down stopped the chip in the middle of its jobs

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** Every host stopped, and the upgrade failed with "job 7 has not finished".

**Cause** It waited for jobs only if its own host ran, and then took all hosts down. The others took any failure to list the jobs for the end of their wait.

**Fix** A host that is down stops no other. One that has seen a job waits on through such failures, for as long as it runs.

**Test** `TestTheUpgradeOfAHostThatIsDownLetsJobsFinish`. The wait through failures has none.

**Cost** None.
