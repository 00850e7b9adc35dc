# a8: hard links came apart
**Showed:** one job ran `echo old >a; ln a b`. The next ran `echo new >a; cat b`, and printed `old`. Afterwards they were two files on the host. Images were split in the same way.

**Cause:** a tree had an entry for each name, and nothing that said that two were one file.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Fix:** the records of a regular file's names are joined in the tree's index, in fields that only directories used. On the chip all of them lead to the inode of the first, which counts them.
Before its first change, every name is marked as differing from the base, since a kernel may take it to be unchanged under any. The survey lists all the names of a file that it lists at all,
so the client replaces them together, also after an earlier client was killed half-way. All the names are shown with one time. Archives, folders that are images and `--save-image` keep links too.

A name outside the folder cannot be kept: it has the old bytes afterwards. The names of a symbolic link are taken in apart, which only `stat` can tell.

**Tests:** `TestHardLinksStayOneFile`, `TestHardLinksOfAnImageStayOneFile`, `TestHardLinksComeBackToAnotherMount`,
`TestChaosLeavesATreeOfABaseWithHardLinks`, `TestHardLinksThatAKilledClientLeftHalfInPlaceAreJoined`.

**Cost:** a tree with hard links has another index, and so another name. Those without are as they were. An image that was imported before keeps its separate files.
