# ob7: on a disk with coarse times, an edit of a large file was not seen if the host renamed it too

**Showed** A job wrote 3 MB. The host edited and renamed the file within that second, and the job read its own bytes for good.

**Found by** a model that tested the fixes of live folders at 5a7cfa36.

**Cause** The fix of za2 puts off the reading of a large file, and keeps that by name.

**Fix** It is put off anew under each name at which the file arrives.

**Test** `TestAnEditOfALargeFileIsSeenUnderItsNewName`.

**Cost** On such a disk, a large file is read once more if it is renamed within two seconds of a change.
