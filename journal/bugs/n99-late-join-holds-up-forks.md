# n99: a process that ended as it was being moved held up its parent's forks for good

**How it showed.** A fork never ended, and so neither did `kill(-1)`, which waits for births.

**Found by** `TestSIGKILLEndsABrawl`, with seed 77 at f64112f.

**Cause.** A kernel that would run a thread of a process waits in the line of its address space, behind any fork. If the process was gone by its turn, it left without giving its place up. The space outlives a process that shares it, as the child of a `vfork` does.

**Fix.** It gives the place up (`vm.Withdraw`).

**Test.** `TestAJoinThatComesTooLateHoldsUpNoFork`. With the fix, that seed passes at that commit.

**Cost.** None.
