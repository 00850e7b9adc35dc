# j1: `TestEveryUsableCopyOfASlotIsCurrent` failed on one new seed in 750

**How it showed.** A panic at seed 99001048, and "a stale copy of slot" at 99001318.

**Found by** the search for bugs at a93e484.

**Cause.** Both were the test's. It ended the home's table before the blocks that were sent home had arrived, which `endProcess` never does. And it compared `Lookup` with the home's slot though the kernel held that descriptor in a block.

**Fix.** It ends as the other tests do, with `rig.end`. Where a kernel has both a copy and a block, it requires that the copy cannot be used. Its seeds and steps are the same, and 20,000 seeds from 99000001 pass.

**Cost.** None.
