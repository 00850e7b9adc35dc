# n145: a close in a watched folder whose index was lost halted a kernel
**How it showed.** A job watched its folder with inotify, and had files open there. The folder's index was lost while the chip was down. Its calls failed with `EIO`, as they should, but when it ended its anchor halted.

**Found by** an independent tester of the fix of [e15](e15-damaged-store-file-kills-the-chip.md).

**Cause.** For the event of a close, the file's name is looked up again. That lookup did not ask whether the index is there.

**Fix.** It asks. If not, the event has the name by which the file was opened.

**Test.** `TestALostIndexOfAWatchedFolderHaltsNoKernel`. **Cost.** None.
