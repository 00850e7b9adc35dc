# d20: `image prune` removed the files of a chip that had been moved

**How it showed.** A state folder was renamed, `image prune` freed the store, and the chip never started again.

**Cause.** A link in `users/` that led nowhere was taken for a chip that had been removed.

**Fix.** A hard link beside it shows by its count that the chip is still somewhere, and `prune` refuses. Where the state is on another file system, the image of a chip that cannot be found is kept, under the name `of-a-lost-chip-...`. Jobs' folders have second copies in any case (see [e15](e15-damaged-store-file-kills-the-chip.md)).

**Test.** `TestPruneSparesAChipThatWasMoved`, `TestPruneKeepsTheImageOfAChipOnAnotherDisk`.

**Cost.** The state folder has a file `uses-store`. A chip that was moved to another file system looks removed: if its image has no name, `up` makes that again from its folder, or refuses.
