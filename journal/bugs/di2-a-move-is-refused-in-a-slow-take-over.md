# di2: `sched_setaffinity` gave `EAGAIN` in a slow take-over

**How it showed.** `taskset` failed if the destination had not answered in 8 s, as on an overloaded host. The manual gave that as a limit, and tests and workloads had loops that asked again. Linux has no such error.

**Cause.** The search for room had a deadline, so that a caller would not be tied to a blocked kernel.

**Fix** (`sched/pin.go`). The search has none. The thread waits at its source, before the hand-off, so promise 3 holds as it did. If other kernels are allowed, one more search begins every 2.5 s at one that has not been asked,
and the first offer is taken. A borrower in another pool likewise waits for its lenders. After 2.5 s the call gives way to a signal and is restarted, whatever `SA_RESTART` says.

**Not chosen.** To repeat the search every 8 s: that piles up messages for a blocked kernel, and never ends if each answer is late. To give way to a signal at once: a timer that is faster than a round trip would keep the thread from moving.

**Left.** `EAGAIN` still comes when every destination that was tried has answered that it has no memory. To move there would kill something.

**Test.** `TestAMoveOutwaitsASilentKernel`, and the stories `migration_waits.txt` and `kill_of_a_waiting_migration.txt`. `rookery check` and its loads now accept no refusal.

**Cost.** A thread that asks for a kernel which stays blocked waits until it is signalled. Each handler that it runs meanwhile leaves one more small request for that kernel, at most every 2.5 s.
