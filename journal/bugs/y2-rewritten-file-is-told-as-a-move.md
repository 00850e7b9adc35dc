# y2: a file that was made anew was told as a move

**Found by** a model that tested builds and everyday tools at 0b1bbdee.

**Showed** After `install new src/f` on the host, a job's watch of `src` got only `IN_MOVED_TO`. Linux gives a delete, a create, a modify and a close.

**Cause** The gateway took any name that stood for another inode for a rename.

**Fix** The server says how each name lost its file and got the next (`foldermsg.Story`), and the events follow from that.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`, which plays each story on Linux too, under `run` and `riscv64`.

**Cost** None.
