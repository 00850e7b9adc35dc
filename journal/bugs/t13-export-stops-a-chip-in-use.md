# t13: an export stopped a chip in use

**How it showed.** An export of a stopped chip took it down at its end, though `up` had succeeded meanwhile.

**Found by** a model that tested give-up, restore and salvage at 0b1bbdee.

**Cause.** It did so with no condition.

**Fix.** `Chip.Borrow`: the last export stops the chip, unless `up` has removed their mark, or a job has been started that still runs. Exporting a copy of the stopped chip was rejected: it needs the disk twice, and its running jobs could not finish.

**Test.** `TestAnExportStopsOnlyAChipThatNobodyElseUses`.

**Cost.** None. A job that starts in the moment of the stop meets it as it would a `down`.
