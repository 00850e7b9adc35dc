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
