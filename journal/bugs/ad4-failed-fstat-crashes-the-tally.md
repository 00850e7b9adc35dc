# ad4: a failed `fstat` crashed the process that frees the store

**How it showed.** `panic: assignment to entry in nil map`, in `Tally.add`. The code is that of 0b1bbdee.

**Found by** the audit's scene `failed-calls`.

**Cause.** `Merge` went on after the error, with a set that it had not made.

**Fix.** It returns the error. The holds stay for the next try.

**Test.** `TestAMergeWhoseFstatFailsKeepsTheHolds`.

**Cost.** None.
