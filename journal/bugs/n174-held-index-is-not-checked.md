# n174: an index that was damaged after the start was believed

**How it showed.** One byte of the image's index was overwritten in the store of one host of three, before any job had run. A kernel there then said that a file of the image did not exist. If the index was cut short, its instance died of `SIGBUS`.

**Found by** an independent tester of the last fix of [e15](e15-damaged-store-file-kills-the-chip.md).

**Cause.** That fix had each instance map and check the index as it started, and no longer when a kernel first wanted it. A mapping shows what is written to the file later.

**Fix.** The early mapping serves only to put the file back (`Disk.Hold`). The first use reads the store and checks it, as before. If the store has lost it, the held bytes are used once they have been checked.

**Test.** `TestAnIndexThatIsDamagedBeforeItsFirstUseIsNotBelieved` in test, and `TestAFileThatIsHeldIsCheckedAtItsFirstUse` in internal/image/store.

**Cost.** One more mapping in each instance that uses the image.
