# t15: a stale give-up replaced a sound chip

**How it showed.** With the `--into` of an interrupted `give-up`, a chip that had since recovered was replaced by the old salvage, with no question.

**Found by** a model that tested give-up, restore and salvage at 0b1bbdee.

**Cause.** `unfinished.json` skipped the checks and the salvage, though nothing kept the chip from running on.

**Fix.** A `give-up` goes on from an earlier one only if the chip is past running: a host has recorded its end, or its disks have been moved, which is now the first move. Otherwise it begins again.

**Test.** `TestAnOldSalvageReplacesNoChipThatHasGoneOn`.

**Cost.** Such a second attempt salvages again.
