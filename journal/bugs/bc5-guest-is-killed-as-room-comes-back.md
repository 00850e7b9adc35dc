# bc5: a guest that had waited for room was killed just as that came back

**How it showed.** `TestAGuestOutlivesADiskThatAnotherProgramFills` got 137 in 3 runs of 21 on crowded cores, after the other program's file was removed.

**Found by** a model that repeated the test of [aw1](aw1-guest-is-still-killed-for-anothers-files.md). By reading, the race came with the fix of K63.

**Cause.** A checkpoint was refused by a figure of free room from before the removal, and others were cleared of the blame by one from after it.

**Fix.** Both go by the same figure.

**Test.** `TestOthersAreBlamedByTheFigureThatRefusedTheRoom`, and the one above.

**Cost.** None.
