# n289: `image prune` of a restored store removed the image of a chip that had been moved

**How it showed.** A store was put back from a copy, and its chip was started and stopped. The state folder was then renamed. `image prune` freed the chip's image, which had no name any more, and `up` refused.

**Found by** a tester.

**Cause.** A hard link in the store shows that a chip is still somewhere ([d20](d20-prune-forgets-a-moved-chip.md)). A copy of the store has a plain file of that name, and that the name was taken passed for the link.

**Fix.** A witness counts only if it is the very file. One that has no other name is replaced.

**Test.** `TestPruneOfARestoredStoreSparesAChipThatWasMoved`.

**Cost.** Two more calls of `lstat` for each job. Until its next `up` or job, a chip whose store was restored looks removed if it is moved, as one does that goes to another file system.

An independent attack restored the store with `cp -a`, `cp -al` and `tar`, and the chip was spared. With `cp -rL` it was not: [n302](n302-prune-overlooks-a-link-that-was-followed.md).
