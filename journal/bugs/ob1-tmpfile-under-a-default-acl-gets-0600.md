# ob1: under a default ACL, a linked `O_TMPFILE` got mode 0600

**Showed** A job linked a file of mode 0755, and both it and the host then saw 0600.

**Found by** a model that tested the fixes of live folders at 5a7cfa36.

**Cause** The fixes of sa12 and sa13 met. The inode took the mode that the host had given the draft.

**Fix** A Create whose mode is not the file's gives the inode none.

**Test** `TestAnUnnamedFileIsPublishedInAnyDirectory`.

**Cost** None.
