# n259: a kernel ran at half speed beside a keeper that answered late

**How it showed.** `TestSlowSenderThatHearsWellCarriesOn` missed its threshold by 1% with `-seed 7300003`, and on 6 of 50 other seeds. Wherever one keeper was near and the other far,
the kernel ran for 49 to 61% of the time, and the test asks for 50%. The test was right. Nothing was lost, and no answer was wrong.

**Found by** running the simulator's tests with new seeds. It is an old bug.

**Cause.** Not the lease, which held throughout. A leader spares its own disk while both keepers keep up, and took a keeper to do so if it had been heard in the last 50 ms.
One whose answers are all 1.5 s late, but come steadily, passed. So most windows waited for it, some 90 ms, before the leader wrote them itself.

**Fix.** A keeper is also behind if the chores find it without what it was sent by the chores before, 200 ms or more earlier (`backup.tardy`, in internal/replica/tracker.go). The kernel then runs for 98% of the time or more, on the five seeds that were measured.
A leader was always free to write its own disk, so the rules of a commit are the same.

**Test.** `TestKeeperThatAnswersLateIsNotWaitedFor`, in internal/sim. The old test is unchanged.

**Cost.** A leader whose keeper is that far behind syncs its own disk at once, and no longer after a wait. It was measured only in the simulator.

An independent attack, on 9 real kernels with `--durability power`, paused a keeper or let it run only in bursts, and wiped the leader or the other keeper meanwhile. No output or write was lost or doubled. The host was too busy to compare speeds.
