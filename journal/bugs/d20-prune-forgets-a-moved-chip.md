# d20: `image prune` removed the files of a chip that had been moved

**How it showed.** A state folder was renamed, `image prune` freed the store, and the chip never started again.

**Found by** the search for bugs at a93e484.

**Cause.** A link in `users/` that led nowhere was taken for a chip that had been removed.

**Fix.** A hard link beside it shows by its count that the chip is still somewhere, and `prune` refuses. Where the state is on another file system, the image and the jobs' folders of a chip that cannot be found are kept (see [n21](n21-prune-loses-the-folders-of-many-hosts.md)).

**Test.** `TestPruneSparesAChipThatWasMoved`, `TestPruneKeepsTheImageOfAChipOnAnotherDisk`.

**Cost.** The state folder has a file `uses-store`. A chip that was moved to another file system looks removed: if its image has no name, `up` makes that again from its folder, or refuses.
