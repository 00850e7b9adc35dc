# x8: one dead host ended a whole batch job

**How it showed.** Under deploy/rookery.sbatch, one `rookery host` of three was killed. Slurm stopped the other two, and the program never ended.

**Found by** the search for bugs at a93e484.

**Cause.** `--kill-on-bad-exit`, which is there so that a chip that cannot start does not wait for ever, also held after the start.

**Fix.** Once the chip is ready, a host's end is no bad exit. The job and the step also have `--no-kill`, for the loss of a whole node, which was not tried.

**Test.** `TestABatchJobOutlivesAHost`.

**Cost.** None.
