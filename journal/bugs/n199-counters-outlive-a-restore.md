# n199: after a restore, `--connect` showed the counters of the history that was given up

**How it showed.** A chip was put back to a backup. On a machine that had used it with `--connect`, `status` showed the old, greater counts, and `--stats` said 0.

**Found by** an independent tester.

**Cause.** Counts are raised to the greatest that were ever shown. A machine outside keeps those in its store, which no restore touches.

**Fix.** There, a kernel's counts start afresh when it is first seen running after all hosts have started again, which is known by the last mark among the decrees. On fewer than three hosts, which have none, it is known by the process of the host that was reached.

**Test.** `TestCountsOutsideStartAfreshAfterARestore` in chip.

**Cost.** The file `counters` has a word more for each kernel. Until a restored kernel runs and the hosts have made their mark, the old counts are shown.
