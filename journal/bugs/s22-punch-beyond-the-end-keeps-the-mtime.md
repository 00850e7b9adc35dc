# s22: a hole beyond the end moved the mtime only on the chip

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** After `fallocate` had punched beyond a file's end, and `fsync`, the job had a new mtime and the host the old one.

**Cause** The edit became an empty extent. That counted as a change of bytes, which carries the time, and was never sent.

**Fix** An edit that moves the mtime and changes no byte sends the time by itself. A file that its user may not read also gets a new time from an `fallocate` that does not lengthen it.

**Test** `TestEachCallThatMovesATimeMovesItOnTheHost`.

**Cost** None.
