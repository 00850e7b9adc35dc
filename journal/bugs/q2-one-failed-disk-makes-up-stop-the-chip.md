# q2: `up` stopped the whole chip for one full disk

**How it showed.** Five kernels had run well with one instance whose disk was full. After `down`, `up` ended with 125 and stopped all five.

**Found by** a model that tested the core on one host at 0b1bbdee.

**Cause.** `up` took the first failed instance for the failure of the chip, and cleaned up.

**Fix.** If the failed instances are a minority of every kernel's seats, `up` waits until the kernels run that can do without them, and leaves the chip running. It still ends with 125, as it does for such a chip that was running: scripts take its 0 to mean that another disk may be lost.

**Test.** `TestUpLeavesAChipRunningThatHasOneFullDisk` in test.

**Cost.** That `up` returns after the 10 s for which a recovery waits, and not at once.
