# au5: a false 125 for an open file that had a name in the job's folder

**Found by** a model that tested the fixes of live folders. No release had it.

**Showed** A job of an inner folder had a file open. A job of the outer one moved it out of that, and opened it. When the server was killed, both ended with 125.

**Cause** Since the fix of aq3, the inner folder finds that the file has left it. It then blamed every job that had opened the file.

**Fix** A folder does not blame the jobs of another in which the file has a name.

**Meant** The inner job still ends with 125, as when the host moves the file out. Its own server has no way to the file, and the way through the outer folder ends with that folder's last job. It would then miss the host's writes in silence.

**Test** `TestALostServerIsNoProblemForAJobWhoseOpenFileHasAName`.

**Cost** None.
