# Where a new process goes

**The problem.** The design places a process at `exec`, on an idle kernel. But most `exec`s in a build are by a parent that then only
waits: `gcc` for `cc1`, `sh` for each test of `configure`. Moving that child costs three commits, cold caches of names and code, and more
commits to report its end. Yet at the `exec` nobody can tell such a parent from `make`, which has more to do: both are blocked in `vfork`.

**The choice.** Ask a moment later. `exec` always finishes where it is called, which is cheap, since it only makes mappings and two or
three pages. The parent runs first. If, when the child's turn comes, any other thread wants the core, the child moves as a whole process,
by the same hand-off as any other. If not, this kernel *is* an idle kernel, and the warmest one. New threads follow the same rule.

A search goes to the kernel that seems best, from the loads that ride on messages. One that turns out to be busy passes it on, so a wrong
guess costs one hop and not two. The answer brings back what was seen on the way.

**A wrong guess.** A child takes half of its parent's slice, so that a fork bomb gains no time. A shell in a loop so soon had none left,
went to the back of the queue after each `vfork`, and looked busy: its children were moved away one after another. A `vfork`'s parent now
gets an eighth of a slice back (`proc/clone.go`).

| `spawn`, 8 kernels | processes a second |
|---|---|
| before, on the shared 32-core host at a load of 80 | 366 |
| after, on a quiet 8-core VM, two runs | 3,567 and 4,437 |

The two machines differ, so this overstates the gain; [docs/performance.md](../docs/performance.md) has both versions on one. The rule itself
works: a whole `build`, with its 334 compiles and four runs of `configure`, made 639 migrations even before it.

## The last uneven pair
256 busy processes forked on one of 64 kernels must be even within two seconds. On real instances they were nearly even in a few seconds
and then crawled, but that host was too loaded to tell why. The simulator could (`kernel/balance_test.go`): all that is left at the end
is one kernel with five and one with three, and the first had to find the second by chance. It also preferred kernels that it knew nothing
recent about to one that it knew to have three, and that one refused it anyway, because a search's first hops took only idle kernels.

| | simulated seconds until even |
|---|---|
| as it was, four seeds | 0.6, 1.9, 3.3, 7.5 |
| a fresh report of room outranks an old report, and a crowded kernel is not choosy | 0.5, 0.7, 1.1, 3.5 |
| and every kernel that a search passes through notes what it has seen, ten seeds | 0.3 to 0.6 |

The last costs no message: the other 62 kernels were searching all along, and only told themselves. Each run made 293 to 342 moves, where
252 would do, and none in the second after.
