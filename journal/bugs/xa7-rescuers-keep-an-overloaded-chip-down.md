# xa7: rescuers kept an overloaded chip down

**How it showed.** Under a tenth of the day, 1,000 kernels on 13 cores started 700 to 850 rescuers, and no job ended for minutes after the load had. 256 kernels on two cores do the same.

**Found by** a model that tested one host at its limits at c3ad71be.

**Cause.** A kernel took its checkpoint's ticket back from a keeper whose flush was only slow, and made its own, which asks every seat and starts a rescuer. Rescuers that waited 3 s for a core were killed and started again with no back-off.

**Fix.** A keeper that answers keeps the request, checkpoints make no flushes of their own, waits grow with the host's crowd, and a rescuer that fails backs off. [The decision](../an-overloaded-chip-is-only-slow.md) has the numbers, and the same for standbys and clients.

**Test.** `TestLatenessMakesNoMoreCoordinators` in commit, `TestCheckpointsStartNoRescuers` in the simulator, and `TestARescuerThatKeepsFailingIsStartedEverMoreSeldom` in instance.
`TestAnOverloadedChipIsOnlySlow` is the scene at 256 kernels, and runs only with `ROOKERY_TEST_SLOW=1`. The script's own size was not run again.

**Cost.** Where over 16 threads want each core, a rescue begins 8 ms later for each further one. From about 47 on, output waits for a keeper's flush, and so for over a second if the first keeper is paused.
