# n249: an instance spun, and heard nothing, while all keepers were dead

**How it showed.** Now and then `down` did not end, on 9 kernels. To repeat it, kill both keepers while a job sleeps. When the job wakes, its instance takes a whole core, `status` calls it
silent and its kernel leaderless, and it ignores SIGTERM. `down` would kill it after two minutes. It came back as soon as a keeper did, and nothing was lost.

**Found by** an independent tester of the operator's tools.

**Cause.** A leader with a window to propose asks a witness, and the next one at once if that is dead. On one host a connection is refused within the step that makes it, and the loop steps again for each loss before it polls.
So it went round the list for ever. `down` stops all instances at once, and the keepers may be first.

**Fix.** After a round in which all were dead, it waits as long as it would have between two questions.

**Test.** `TestDeadWitnessesAreNotAskedWithoutEnd` in internal/replica.

**Cost.** When all keepers have been dead, the first that is back is asked up to 150 ms later on a quiet chip of at most 128 kernels, and longer after missed answers or on a larger one.

An independent attack killed both keepers under a sleeping job, and brought back either one. The instance stayed idle, the job's output was whole, and `down` ended at once.
