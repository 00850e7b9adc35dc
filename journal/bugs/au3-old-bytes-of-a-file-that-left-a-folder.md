# au3: jobs read old bytes of a file that had left another job's folder

**Found by** a model that tested the fixes of live folders.

**Showed** One job had a file open. The host moved it to another folder, and rewrote it with the same size and mtime. Jobs there read the old bytes for good, and `sed -i` replaced the host's version with status 0.

**Cause** A file with no name keeps its bytes through a new ctime, since they may be the last copy. The fix of aq3 widened that to a file that only one folder lacks. The new version was recorded, so no later listing showed a difference.

**Fix** The bytes are kept so only while no folder has a name for the file. They then count as presumed, and are dropped when a folder lists it again.

**Failed attempt** The narrower rule alone. The bytes stayed old if the host rewrote the file before any job had listed its new folder.

**Test** `TestARewriteOfAFileThatHasLeftAnotherJobsFolderIsSeen`.

**Cost** One more fetch of an open file that leaves all folders and comes back.
