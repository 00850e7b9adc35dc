# ax6: an open file that had left the folder missed a rewrite with the same size and mtime

**Found by** a model that tested live folders at 8e51c2cd. 0b1bbdee has it too.

**Showed** A job had `e/f` open. The host moved `e` out, and did `cp -p new e/f`. The job went on reading the old bytes.

**Cause** A file with no name keeps its bytes through a new ctime, since they may be the last copy. After [au3](au3-old-bytes-of-a-file-that-left-a-folder.md) they were dropped only once a folder listed it again.

**Fix** While such a file has links, a new ctime has it fetched. The old bytes stay until the new ones have come.

**Left** A file with no link at all still goes by its size, its mtime and the server's own comparison.

**Test** `TestARewriteOfAnOpenFileInADirectoryThatHasLeftIsSeen`.

**Cost** One more fetch of an open file when the host moves it out, and after each `chmod` or `link` there.
