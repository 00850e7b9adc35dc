# n148: `down` failed in a state folder with a `lost+found`

**How it showed.** An ordinary user kept a chip at the root of a file system. A `down` while nothing ran, as after a crash or another `down`, ended with "permission denied", every time.

**Found by** an independent tester.

**Cause.** The fix of [n140](n140-down-leaves-a-copy-unsynced.md) syncs all that is in the folder, and failed on what it could not open.

**Fix.** It passes over what it may not read. The chip could not read that either.

**Test.** `TestDownPassesOverAFolderThatItMayNotRead` in test, which needs root.

**Cost.** None.
