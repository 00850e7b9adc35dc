# x3: an inotify event out of order, and a pidfd that knew more than waitpid

**How it showed.** In simulation, a CREATE came out of order with a DELETE of its name, and `waitpid(WNOHANG)` gave 0 after the child's pidfd had been readable.

**Found by** the search for bugs at a93e484.

**Cause.** An open with `O_CREAT` gives up its directory's turn if the name is there, since it may then wait for a guest. If the name went meanwhile, it made the file with no turn.
The kernel that made a pid shows its end at once, and only then passes the report on to the parent, which may be elsewhere.

**Fix.** Such an open starts again if the name has gone. A `wait` that is about to say that no child has ended first asks the other kernels that made its children's pids, and waits for a report that is on its way.

**Test.** `creates_and_removals_are_told_in_order`, in guest/tests/meddle.c, which `TestEachCase` simulates, and `TestAParentKnowsWhatAPidfdHasTold`.

**Cost.** `WNOHANG` takes a round trip in a parent that has moved since it made a living child.
