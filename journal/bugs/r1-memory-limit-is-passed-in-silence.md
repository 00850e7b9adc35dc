# r1: a job passed `--memory` in silence

**How it showed.** A program that wrote 40 MiB and ended had status 0 under `--memory 8m`, 35 times of 36.

**Found by** a model that checked a record of requests at 0b1bbdee.

**Cause.** Growth was reported afterwards, and the job ran on through the two rounds of the inspection.

**Fix.** A report of growth is a request, and the job's threads on that kernel wait for its answer. That comes at once if the reports add up to less than the limit, and otherwise after an exact count that began later has found the job within it.

Parking only a job that is well over its limit, as was advised, would have left the race for the others.

**Test.** `TestAJobCannotOutrunItsMemoryLimit`, with one process and with four on different kernels. It failed at 0b1bbdee.

**Cost.** A job with `--memory` waits a round trip for each sixty-fourth of it by which it grows on a kernel. Near its limit, that includes a count on all its kernels, and so waits for one that is blocked.
