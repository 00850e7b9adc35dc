# xa1: the end of a process group cost the square of its size

**Showed** One signal to 20,000 workers whose parent was outside their group froze their kernel for over 90 s. They now end in 0.8 s.

**Found by** a model that tested the unchanged programs before 0.5.0.

**Cause** Each end walked the whole group to see whether a member was stopped, and only then asked whether the group was orphaned.

**Fix** The cheap questions come first: whether the member was a tie, and whether another is left. That search stops at the first tie, and the next goes on from there.
Only the end that finds none walks the group. A dying process counts as a tie until it comes to ask itself; without that, each of many that are killed together would find the group orphaned.
A count of stopped members at the group's home lost: one stopped member would bring the square back. `Drain` still has no bound, and the squares of record locks and of `epoll_wait` were not tried.

**Tests** `TestTheEndOfAGroupCostsEachMemberAFewSteps`: 2,000 workers took 5,622 ticks each beside their fork, and take 50.

**Cost** A group keeps a list of its roots from its first search on. Asking whether a group is orphaned now waits for a signal that is on its way through it.
