# bz4: rewrites of a refused file fill `$TMPDIR`

**How it showed.** A job rewrote 6 MB five times in a full folder, and never read it. A `$TMPDIR` of 20 MB filled, and the last version was not rescued. The status was 125, the user was told, and the chip kept the job. 1ab65d8f and 0b1bbdee keep one file.

**Found by** a model that tested the fix of br1.

**Cause.** Since that fix, `spare` begins a new file in the refuge for each truncation, and drops none.

**Not undone.** The fix of [br1](br1-job-reads-back-a-cut-file.md) stays, since that bug destroyed the only whole copy of a result.

**Not tried.** To drop the middle versions when the refuge is full, and say so.

**Fix.** The chip no longer takes the cut version ([br1](br1-job-reads-back-a-cut-file.md)), so a rewrite replaces the rescued file. Versions still add up if the host changes the file between the rewrites.

**Test.** `TestAJobReadsBackWhatAFullDiskHasRefused`.
