# f2: an `mmap` of about 64 GiB failed, and larger ones used the address space up

**How it showed.** Reserving 64 GiB failed with ENOMEM. Reserving and freeing 1 TiB failed at round 127. After either, a thread on another kernel could map nothing.

**Found by** the search for bugs at a93e484.

**Cause.** A size that fits an arena but not its gap made `place` take one new arena after another. An arena counted as used for ever, and a kernel with none of its own had nowhere else to look.

**Fix.** A size that no gap can hold goes at the start of its new arenas. Once all arenas have homes, the root asks those for a gap or a run of empty arenas, for `mmap` and `mremap` alike, and the mapping is made
through them (vm/allot.go). Since another thread may take such a range first, a `Fill` that fails in a later arena now unmaps what it had mapped. `MAP_FIXED_NOREPLACE` used to leave that behind.
A hint that crosses arenas is honoured, as on Linux.

**Test.** `TestAMappingOfAboutAnArenaIsPlaced`, `TestEmptyArenasAreUsedAgain` and `TestAFillThatFailsLeavesNothing` (internal/kernel/vm).

**Cost.** In a process that has used every arena, an `mmap` that its own kernel has no room for asks all the homes. There are two new messages.
