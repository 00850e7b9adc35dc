# e27: one file that the host refused cost `run` all the others
**Showed:** on a file system with no hard links, a job that made one lost all of its results.

**Cause:** any error in staging ended the session, and with it a temporary chip. Only a full disk had the files go elsewhere.

**Found by** the search for bugs at a93e484.

**Fix:** a hard link that is refused becomes a copy, with a note. On a temporary chip every other error of staging sends the files to `$TMPDIR`. If that refuses a file too, only that file is lost,
and the command names it. The status is 125.

**Tests:** `TestRunKeepsWhatItsFolderRefuses`, `TestAHardLinkThatIsRefusedBecomesACopy`. **Cost:** none.
