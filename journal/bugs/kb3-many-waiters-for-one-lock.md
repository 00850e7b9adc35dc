# kb3: thousands of waiters for one lock froze their kernel

**How it showed.** 5,000 workers that waited in `flock` took 41 s to end, and another job's empty program took 12 s meanwhile. Record locks took 39 s. Both now take about 1 s.

**Found by** a model that tested the fixes of this round. 0.4.0 has it too.

**Cause.** Each lock and unlock woke every waiter, and all but one waited again. A process also sent a new probe for deadlocks each time, since its blocker had changed.

**Fix.** Calls that want the same lock stand in one line (kernel/fs/lock_lines.go). A change wakes only those that can have their locks together, and one that is woken and goes without passes its turn on.
A line has one blocker for all its probes. If that becomes a process which has just been given the lock, nobody probes: a circle then closes only by a later wait, which finds it.

To chain each waiter behind the last, as Linux does, lost: all blockers in the chain are then out of date, and a probe is bounded.

**Left.** A line of processes is still woken whole when one of several readers leaves and another comes to be in its way. Calls that wait for a lock of the host's each ask again by themselves.

**Test.** `TestALockCostsEachOfItsWaitersAFewSteps`: 2,000 workers cost 30,228 ticks each, and now 10,183, of which the fork is 10,000.

**Cost.** None for a file with no waiter.
