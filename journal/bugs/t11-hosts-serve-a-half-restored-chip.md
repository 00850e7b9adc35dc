# t11: hosts served a half-restored chip

**How it showed.** While one host imported an archive, the others said that the chip was ready, and ran jobs that missed its files.

**Found by** a model that tested give-up, restore and salvage at 0b1bbdee.

**Cause.** Only the host with `--from` knew of the import.

**Fix.** The founding record says that the chip is unfilled, and each host writes that mark before it names the founders. A host that misses the end of the import learns of it from any that has no mark. `spec/filling` is the model. The old rule for a late host, to drop its mark if no other showed one, also dropped it when no other answered.

**Test.** `TestNoHostServesAChipThatIsHalfRestored`.

**Cost.** No host is ready until the import has ended.
