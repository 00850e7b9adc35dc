# n272: an import put aside the good copy that another had just put in

**How it showed.** An import was paused while it read a damaged file of the store. A second one mended that file, and ended with 0. The first went on, put the good copy aside, and was killed. The second's image then lacked the file.

**Found by** an attack on the fix of [n243](n243-import-keeps-a-damaged-file.md), which caused it.

**Cause.** The file was removed by its name, however long ago it had been opened.

**Fix.** It is removed only if the name is still that of the file that was read. No lock is taken, so the instant between that look and the removal is left: an import that loses this race puts its own copy in, unless it fails too, and the bytes stay in the store's `tmp` until a prune.

**Test.** `TestAFileThatIsMendedWhileItIsCheckedStays` in internal/image/store.

**Cost.** None.

An independent attack ran the case again, and five imports of damaged files at once, 25 times: each ended with 0, and left the files whole.
