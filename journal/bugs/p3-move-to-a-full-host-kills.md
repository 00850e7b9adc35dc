# p3: a move to a full host got another job killed

**How it showed.** A job slept on a host that it nearly filled. The balancer, or `sched_setaffinity`, moved other processes there, and the sleeper was killed with the chip more than half free.

**Found by** the search for bugs at a93e484.

**Cause.** A kernel promised room on the strength of a loan that it had not asked for. That is sound within a pool, where the source has the memory to give, and not between pools. A thread that went without its
process asked for no room at all.

**Fix.** For what comes from another pool, `seek` first borrows the allowance (`vm.Advance`), and passes the search on if the pool has none to spare. That never refuses or kills anything. A thread that goes
alone asks for its part of the process's pages, less what is there already. A pinned thread that finds no room gets EAGAIN and keeps its mask. New children are placed by the same search. Invitations from
another pool, and a process that comes after its reservation has lapsed, count on no loan either. A thread that another has evicted asks for no room for its pages at the second try, since it may not stay.
The room of a thread that goes alone is kept only until it arrives, and one that was evicted may have none. So a pool that is dry sends the pages that it has drawn from another
back to their homes, where those have room, before it refuses or kills (vm/exile.go). Copies are dropped for a move too: a host that had only read files would otherwise refuse every process.

**Test.** `TestAMoveToAFullHostIsRefused` and `TestPagesOfAnotherHostMakeWay` (internal/kernel). `TestPagesMayGoHomeAtAnyTime` (internal/kernel/vm) sends pages back at random among all the protocols.

**Cost.** A move to another host may wait for a loan there, and a large process can get EAGAIN where it used to go. A search has two more fields, and there is one new message.
A pinned thread whose pages do not fit its host fetches them again and again.
