# bt6: the import of a folder failed beside `image prune`

**Found by** a model that tested the operator's tools at 1ab65d8f. 0b1bbdee has it too.

**Showed** `rename .../folders/.HASH-6.N ...: no such file or directory`, after 8 and 34 imports.

**Cause** Prune empties `folders/`, with the draft of the stamps that an import is about to rename.

**Fix** That is no error: stamps only save time, and prune would have removed them just after the rename too.

**Test** `TestAFolderIsTakenInThoughItsStampsAreRemoved`.

**Cost** None.
