# ta12: `upgrade --end-jobs` ended jobs where they could not reach their folders

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** `make` could not remove its half-made target, and the next build took that for done.

**Cause** The jobs were ended on the copy, which serves no folder. Since 0.4.0 a job waits for its folder, so SIGKILL came first.

**Fix** They are ended on the old chip, which is started for that if it is down, and before the kernels of 0.4.0 are saved. Each host tells the leader which it has ended, and the import gives those the note for `attach`.
The jobs of earlier releases go on without a server, and are still ended on the copy.

**Test** `TestAJobThatIsEndedReachesItsFolder`. `TestAFailedUpgradeLeavesTheOldChipUp` asked that the jobs run on: it now asks that of 0.3.0, and of later chips that the jobs are named and keep their results.

**Cost** The jobs stay ended if the upgrade fails, and a second run does not add the note. A chip that is down is started once more. The upgrade of a small chip with one job took 1.7 s, and 1.2 s before, in one run each on a busy machine.
