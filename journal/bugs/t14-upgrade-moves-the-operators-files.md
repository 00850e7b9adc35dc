# t14: an upgrade moved the operator's files

**How it showed.** Files in the state folder went to `previous`, which the command said could be removed.

**Found by** a model that tested give-up, restore and salvage at 0b1bbdee.

**Cause.** Every name but `*.key` and `*.toml` was taken for the chip's.

**Fix.** `chip.IsChips` lists the names that any release has used. An upgrade also refuses to remove a `previous` that has any other, as 0.2.0 may have left it.

**Test.** `TestAnUpgradeRemovesNoFileOfTheOperators`, which also checks the list against a real folder, `TestEverythingGoesThroughUpgrades` and `TestSharedFilesGoThroughGiveUps`.

**Cost.** A new name in the state folder must be added to the list.
