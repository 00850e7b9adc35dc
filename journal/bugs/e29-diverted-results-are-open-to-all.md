# e29: results in `$TMPDIR` were open to other users
**Showed:** when `run` had to put a job's files in `$TMPDIR/rookery-results-N`, that folder ended with the mode of the job's, such as 775.

**Cause:** it stood for the top of the job's folder, and was given its mode.

**Found by** the search for bugs at a93e484.

**Fix:** it keeps the mode 700.

**Test:** `TestRunKeepsWhatItsFolderRefuses`. **Cost:** none.
