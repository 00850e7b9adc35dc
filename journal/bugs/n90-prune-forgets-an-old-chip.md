# n90: `image prune` removed the files of a moved chip of the last release

**How it showed.** A chip of a93e484 was stopped and its state folder renamed. This build's `prune` freed its files, and its own build could no longer start it.
**Found by** a tester of the operator's tools.

**Cause.** Such a chip has none of the witnesses of [d20](d20-prune-forgets-a-moved-chip.md), so its link looked like that of a removed one.

**Fix.** Nothing can tell the two apart. So `prune` refuses, and names the link to remove if the chip is gone.

**Test.** `TestPruneSparesAMovedChipOfAnEarlierBuild` (internal/image/store). **Cost.** After an upgrade, the links of removed chips must be removed by hand before the first `prune`.
