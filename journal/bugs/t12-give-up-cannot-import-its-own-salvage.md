# t12: give-up could not import its own salvage

**How it showed.** With the chip of t3, `give-up` set the old chip aside, and then refused its archive each time.

**Found by** a model that tested give-up, restore and salvage at 0b1bbdee.

**Cause.** That of t3. And the old chip was moved before anybody knew that a new one could be made.

**Fix.** As for t3. On one machine the new chip is now filled and checked first (`upgrade.Replace`). On many hosts it cannot be, since both chips need the same ports; the old one is kept in `given-up` as before.

**Test.** `TestSharedFilesGoThroughGiveUps`, and the first half of `TestAnOldSalvageReplacesNoChipThatHasGoneOn`.

**Cost.** None.
