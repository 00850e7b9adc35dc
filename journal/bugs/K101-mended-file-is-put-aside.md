# K101: a damaged file's reader put aside the copy that had just mended it

**How it showed.** An import was held up between its last look at a damaged file and its rename. Another mended the file and ended with 0. The first took the good file away, and was killed.

**Found by** a model that listed the limits in the documents and the journal of 0b1bbdee.

**Cause.** The look and the rename were two steps (n272). An instance, the sender of a file and the reader of an index did not look at all.

**Fix.** All go through one function, which looks and renames under an exclusive lock of `objects/`. Names are given under a shared one (`storage/store/damaged.go`).
Who cannot have the lock within a second leaves the file, and an import then renames its own copy over it.

**Test.** `TestNoNameIsTakenAwayWhileAnImportGivesNames` and `TestAFileThatIsMendedWhileItIsSentStays` in internal/storage/store.

**Cost.** Three system calls for each batch of new files. A process that is stopped within those two steps holds up new files of that store until it goes on. Earlier releases take no such lock.
