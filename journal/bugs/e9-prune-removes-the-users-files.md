# e9: `image prune` removed the user's own files
**Showed:** with `ROOKERY_HOME` set to a folder that had a `tmp` or an `objects` of its own, `image prune` emptied those.

**Cause:** any private folder was taken for a store.

**Found by** the search for bugs at a93e484.

**Fix:** a store has a sign, the empty folder `.is-a-rookery-store`, which is made before its parts. A folder with no sign is refused if it has any file in it.
One of an earlier build is known by its parts, and is given the sign.

**Test:** `TestAFolderWithOtherFilesIsNoStore`. **Cost:** one more name in the store.

**Later:** a folder that an earlier build had made a store of still lost the user's files. In `tmp`, `objects`, `folders`, `checked` and `users`, prune now removes only names of the kinds
that a store makes (`ownNames`). **Test:** `TestPruneLeavesWhatNoStoreHasMade`.
