# pa16: the path that a job used first decided whether a file is read-only

**Showed** With `view` a read-only bind mount of `source`, a job emptied `view/file`, or got `EROFS` for `source/file`.

**Found by** a model that tested live folders at c3ad71be.

**Cause** What the mount decides was kept in the inode, which both paths share.

**Fix** A regular file's name has `Traits`, which go with its entry and its open file, and count as a guest's own mount flags do. Changes go to the host by a writable name. An inode for each mount lost: a write by one path would not be seen at once by the other.

**Test** `TestEachPathOfAFileHasItsOwnMountsRights`.

**Cost** A byte in each entry.
