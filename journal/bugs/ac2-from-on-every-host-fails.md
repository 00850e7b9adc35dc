# ac2: --from on every host failed

**How it showed.** With the same flags on all hosts, one failed with EEXIST and stopped the chip.

**Found by** a model that tested the operator's tools at 0b1bbdee.

**Cause.** Every founder that had the flag imported.

**Fix.** The founding record names one process to fill the chip. Hosts with different archives found none.

**Test.** `TestNoHostServesAChipThatIsHalfRestored`.

**Cost.** None.
