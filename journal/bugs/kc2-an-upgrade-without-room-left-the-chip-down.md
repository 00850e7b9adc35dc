# kc2: an upgrade with no room for its copy left the chip down

**How it showed.** The command ended with 125, and a chip that had been up stayed down, with hundreds of MiB free.

**Found by** a model that tested the operator's tools at 34875b96.

**Cause.** The old chip was started while the partial copy still filled the disk.

**Fix.** The work is removed first.

**Test.** `TestAnUpgradeWhoseCopyDoesNotFitLeavesTheChipUp`.

**Cost.** None.
