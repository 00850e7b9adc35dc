# n21: `image prune` removed the jobs' folders of a chip that had been moved

**How it showed.** The state was on another file system than the store, and was renamed or not mounted. After `image prune` on each host, a kernel halted for good.

**Found by** a tester of many hosts.

**Cause.** The fix of [d20](d20-prune-forgets-a-moved-chip.md) kept only the image, and relied on spares. Hosts with stores of their own keep none, and old ones make way for new.

**Fix.** Each folder is linked in `users/` as the image is. `prune` gathers all that chips need which it cannot find in one image, `of-lost-chips-...`, which a person can remove.

**Test.** `TestPruneKeepsAFolderThatOnlyStoresHave`, `TestPruneKeepsTheFoldersOfAChipOnAnotherDisk`.

**Cost.** One more sync of a directory for each job on a lasting chip. Across file systems, a link for each folder, and `prune` frees a removed chip's folders only after `image remove`.
