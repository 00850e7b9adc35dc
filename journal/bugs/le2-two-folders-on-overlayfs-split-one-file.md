# le2: on overlayfs, with two folders that overlap, one file became two

**Showed** A job in `top` had `sub/b` open, a hard-linked file of the lower layer. A job in `top/sub` opened `b` twice and appended by both. Each descriptor missed the other's bytes, and the host got them out of order. The status was 0.
After a `link` or a `rename` of `b`, an `open` could fail with `ESTALE` or `ENOENT`.

**Found by** a model that tested the fix of [of8](of8-on-overlayfs-a-reader-missed-writes.md), which had caused it.

**Cause** Only the server that holds a file sent `CopiedUp`. The other made the copy and listed it first, so the name got a new inode. The late `CopiedUp` then gave the same id to the old inode, and the next listing gave it the name.

**Fix** The server that parts a name, by a probe, a `link` or a `rename`, sends `CopiedUp` too, before its answer, so the inode follows whoever holds it. And an inode that has lost its name never takes an id that one with a name has.

**Test** `TestAFileOnOverlayfsStaysOneIfAnotherFolderHasItOpen`.

**Cost** One `statx` and one small message for each name that parts.

**That fix gave a wrong read,** which a model found by reading it. If the chip had one inode for a name in each folder, a `link` or `rename` of one made it stand for the copy, and a reader of the other name got that one's writes.
A change of names now says whether the inode has others, and then it does not follow. `TestAReaderOnOverlayfsGetsNothingThatAnotherFolderWritesToAnotherName` shows it.
