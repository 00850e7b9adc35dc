# j4: a planted bug was missed on two cores

**How it showed.** `TestPlantedBugsAreCaught` failed there, since `TestFiles` passed with the bug in.

**Found by** a model that ran the project's tests at 0b1bbdee.

**Cause.** A simulation tries a number of seeds for each core, and the first that shows this bug was beyond those of two.

**Fix.** The search for a planted bug tries the seeds, and the kills, of 32 cores on any host (`-width`). It ends at its first find.

**Test.** The test itself, under `taskset` with two cores.

**Cost.** The planted bugs take longer on a small host.
