# ai10: an open file went stale when a job of another folder moved its directory

**Found by** a model that tried to break the fixes of live folders, before their release.

**Showed** A job with `--dir .` had `w/d/f` open, and one with `--dir w` did `mv d e`. The first missed the host's later writes, with status 0.

**Cause** The first job's server had not listed `e`, so it lost `d`, but still took the file for one that listings tell of. The gateway saw no need to trace it, since it knew the new name from the other folder.

**Fix** A held file is traced whenever its server has not told its name or has lost its directory, so that server lists the way to it. The gateway's half alone was tried first, and the test still failed.

**Tests** `TestAnOpenFileIsFollowedWhenAJobOfAnotherFolderMovesItsDirectory`.

**Cost** Those listings.
