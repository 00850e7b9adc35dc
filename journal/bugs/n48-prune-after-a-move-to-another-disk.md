# n48: `image prune` removed the folders of hosts whose state had been moved to another disk

**How it showed.** Each host's state was moved to another file system while the chip was down, and its store pruned. A kernel then halted for good.

**Found by** a tester of many hosts.

**Cause.** Such a move looks like a removal ([d20](d20-prune-forgets-a-moved-chip.md)). A lone chip takes its spares along, but hosts with stores of their own have none.

**Fix.** On many hosts the image and the folders are always linked in `users/`, as in [n21](n21-prune-loses-the-folders-of-many-hosts.md), and again when a host resumes. `prune` names what it has kept, and says how to free it.

**Test.** `TestPruneKeepsTheFoldersOfHostsThatSeemRemoved`.

**Cost.** A link for each folder, and one more sync of a directory for each job. After a chip of many hosts has been removed, `prune` frees its files only after `image remove`.
