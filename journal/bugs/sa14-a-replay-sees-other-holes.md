# sa14, ma4: one kill, or `down` and `up`, halted a folder's gateway for good

**Showed** After a job had removed some names from a directory of a few hundred, the next replay of the gateway ended with "diverged", on every seat and at every later start. The chip's volumes were then out of reach too.

**Found by** three models that tested live folders and real machines at c3ad71be, each by itself.

**Cause** A removed name left a hole in its shard's list, and a checkpoint dropped the holes. Five places chose names by an index into that list: the block of neighbours, the block that is retained, the first names that are offered ahead,
the page in which directories are listed ahead, and the budget of a walk. So a kernel that had been loaded chose other names than one that had run on.

**Fix** The list is a type of its own, `sequence`, and no index leaves it. A block is a range of positions, which are saved. A page or a budget counts only names that exist.

| lost | why |
|---|---|
| to save the holes | A directory of a million names could add half a million numbers to each checkpoint that touches it |
| to close each hole at once | `rm -r` would take the square of the directory's size |
| blocks by rank among the names that exist | It needs a tree with counts, and every removal would shift all later blocks |

[Rehearsals](../rehearsals.md) find the whole kind, and a clean `down` now leaves nothing to replay.

**Chips of 0.4.0** `upgrade` stops the old chip and starts a copy of it, which set the halt off. It now first has the old kernels saved. The only command of 0.4.0 that does so is `image prune`, which would also empty the user's store of
translations and of images that only an archive names. So it is given an empty store with one link to the chip. To speak that release's census ourselves would have frozen its messages in every later one.
A chip that has halted cannot be replayed by any build, since its checkpoint lacks the holes. `upgrade` then names the old release's `give-up`, which keeps all but that kernel's last seconds.
It does not run it, because that loses data and asks first.

**Tests** `TestRealWorkInALargeFolderReplaysExactly`, `TestAnUpgradeHaltsNoKernelOfTheFourthRelease`, `TestAHaltedChipOfTheFourthReleaseIsGivenUpAndUpgraded`.

**Cost** Where most names of a directory have come and gone, a block has fewer that exist, so a reader makes more trips. That was not timed. An upgrade from 0.4.0 takes two checkpoints more, and needs every instance up.

**Left** A process that goes on working in a folder while a chip of 0.4.0 is upgraded can still halt it, between the last checkpoint and the stop. [kc4](kc4-a-cp-during-an-upgrade-halts-the-old-chip.md) has mended most of that.
