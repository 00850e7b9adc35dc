# A whole derivation tree has one home

## The problem

After `cap_revoke` returns, no thread on any kernel may use a descendant. Barrelfish sends 252 messages for that on 64 cores, and
SemperOS takes one hop for each link of a chain. We asked for at most 2k + 4 messages when k other kernels are involved, in a number
of rounds that does not depend on the tree, and for none if all is local. The customer's day also has 700,000 derives, revokes and
closes a second, by processes that the balancer keeps moving.

All times below were taken on a shared 32-core machine that was heavily loaded by other work. They rank the options, and are no
measure of what a quiet host does.

## Where a capability lives

The first design homed a capability where it was derived, and had every ancestor's home know each kernel that holds a descendant.
It was not built. Working it through gave these round trips in a row, for a caller that is not where the root is:

| | homed where derived | homed with its root |
|---|---|---|
| derive from the root | 1: the ancestors must hear of it | 1 |
| read through the child | 1: the file is at the root anyway | 1 |
| revoke the root | 2: to its home, and back to the child's | 1 |
| close the child | 0, and a notice to mend the tree | 1 |

So spreading the tree saves nothing where it matters, and it needs a protocol for a tree whose middle is being closed on one kernel
while its top is revoked on another. With one home the tree is a local data structure. Calls are checked where they are served, so
the only thing that a revoke must chase is a mapping, since a load cannot ask. What we give up: deriving from a capability that was
itself derived here is not local if its root is elsewhere, and one kernel serves all calls on one open file.

A revoke is then one step that marks the descendants, and one round of recalls to the kernels that have used a mapping of any.
`TestRevokeAsksEachHolderOnce` asserts these counts, for wide trees and for chains of 192 links, with k = 1, 4 and 64:

| | messages | hops in a row |
|---|---|---|
| caller at the home, nobody else has mapped a descendant | 0 | 0 |
| caller at the home, k kernels have | 2k | 2 |
| caller elsewhere | 2k + 2 | 4 |

Kernels that hold only descriptors hear nothing. The `revoke` workload uses only descriptors, so its revokes send no message; its
cost is in the uses, each a round trip to the home. A blocked call adds its own answer. A revoke that is itself interrupted, by a
signal or by a revoke from above, sends each unanswered holder one message more, which changes nothing.

The tree is kept as nested brackets in a linked list (`family.go`). With parent pointers, closing a capability costs as much as it
has children, and closing a chain from the bottom under a wide fan is quadratic. With brackets it is two unlinks.

## Everyone, the holders, or a tree

All three were built (commit eaf4385) and timed by `journal/experiments/revoke-fanout/fanout.c` on 64 real instances. The tree has
8 branches. Each figure is the median wait of 40 revokes, in milliseconds, and there were three runs.

| kernels that hold a mapping | ask all 64 | ask the holders | the holders, through a tree |
|---|---|---|---|
| 1 | 7.9, 6.7, 5.4 | 1.1, 0.8, 0.8 | 0.8, 0.9, 0.9 |
| 4 | 7.8, 6.2, 5.4 | 1.8, 1.7, 1.8 | 1.5, 1.3, 1.9 |
| 63 | 8.4, 5.3, 7.8 | 8.1, 4.6, 8.4 | 7.7, 7.1, 8.7 |

With up to 8 holders the tree *is* the flat recall, so those two columns show the noise. Asking everyone costs 7 times as much for
one holder. At 63 the tree gains nothing that we could see: every holder pays its commit either way, and all that leaves one kernel
in one step shares a commit already. The tree is also unsafe as it stands, because a relayed recall can overtake a grant that
went straight from the home. The model's variant `RecallOvertakes` shows it. So the recall is flat.

## The home follows the process

One home has a price that the table above hides: a process that has been moved finds all its own files far away.
`journal/experiments/revoke-fanout/episode.c` times the day's five calls (derive, read, revoke, refused read, close) on 4 instances,
in microseconds, in three runs:

| | |
|---|---|
| where the root was opened | 8.6, 9.6, 9.8 |
| after a move that left the root behind | 1,622, 1,705, 1,594 |
| after a move that took the tree along | 8.8, 8.4, 8.3 |
| after a move while a child shared the root, which was summoned later | 8.8, 9.3, 7.9 (1,606 before summoning was built) |
| in a thread away from its process's descriptor table | 678, 676, 665 |

So a tree moves with a process that alone refers to it, if its file can: a file of an immutable tree, or a memory file of up to
64 KiB. Nobody else has the names, so they are simply made anew, and no forwarding is left. That alone was not enough. A process
that forks now and then will some time be moved while its child shares the root, and the root would have stayed behind for good.
So a process with one thread sends for a root that it keeps using from afar, after 16 uses and whenever that count has doubled.

The last row is two round trips, since only the table's home can say which number is the lowest that is free. Closing from afar
first took three round trips, and one close at a time for each table. Now the closer stops using the slot when it asks, so the
home need not recall it, and the reference comes back with the answer.

## How we know it is right

- `spec/revoke` visits all 1,275,080 states of three kernels, two migrating threads and three overlapping revokes, in 3 seconds.
  Seven wrong variants fail. For "acknowledged transfer" the shortest counterexample is the race in Barrelfish's notes, step by step.
- `internal/kernel/caps/testdata` tells seven races as stories, played on the real code with links held back.
- `TestNoRightOutlivesItsRevoke` delivers messages in random order, and looks at every kernel after every step.
- `guest/tests/capability.c` runs on real instances, and in the simulator with replay, save and load.

## What went wrong

- The `revoke` workload stalled for over a minute on 65 kernels, and not in a revoke. A thread at a page's home asked for the page,
  and the next reader in the line took it back before the thread's own step. Between kernels a grant is used before its recall is
  seen, because both are messages. Within one kernel nothing had said so. Now the asker goes first.
- We guessed that hopping threads were dragging along, for writing, pages that they only read. Fixing that left the messages for
  each revoke as they were (76,871 and 76,906 on 33 kernels), so it was dropped.
- Closing a revoked descriptor did not drop its process's record locks, since nothing was served on a revoked capability.
- Mending that was not enough. A revoke left the locks in place, so a borrower could keep the lender out of its own file, and could no longer
  even unlock it. And `flock`'s owner was the open file that a whole family shares, so a child could undo its parent's lock. Now each
  lock names the capability that it came through, and the close or revoke that ends the capability drops it before returning.
