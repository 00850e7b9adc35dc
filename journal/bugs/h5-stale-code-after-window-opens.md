# h5: the translator ran old code after the guest had patched it

**How it showed.** Generated code that computed for some 8 million instructions, stored to its own page and did `fence.i` sometimes ran the old instruction. Which runs it hit followed the host's timing, so a replay could diverge and halt the kernel.

**Found by** the search for bugs at a93e484.

**Cause.** A view got its window in `account`, just after generated code had exited. That forgot all entries and the list of translated pages. Only then was the exit made into a stall, which led back into a private page's translation that the space no longer listed, so neither a store nor a flush ended it.

**Fix.** `account` only counts. The window opens at the top of the loop in `dispatch`, where forgetting the entries ends the stall too. Nothing else between an exit and its stall forgets entries.

**Test.** `TestAChangeToCodeTakesEffectJustAfterAWindowHasOpened`, in internal/riscv/jit.

**Cost.** None.
