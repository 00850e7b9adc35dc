# za10: free room was counted in the wrong unit

**Showed** With the state folder on a FUSE mount whose `f_bsize` was 256 times its `f_frsize`, a guest filled the disk, and its job hung.

**Found by** a model that tested odd hosts at c3ad71be.

**Cause** Thirteen files multiplied a count of blocks by `f_bsize`, which is only the best size for a transfer.

**Fix** All use `hostfile.BytesIn` or `hostfile.Free`, which take `f_frsize`.

**Test** `TestFreeRoomIsCountedInFragments`.

**Cost** None.
