# n123: when the disk filled during the install, `run` lost the names of the job's files
**How it showed.** A folder had room for a job's 300 files, but not for their 300 directories. `run` ended with 125 and left half of them in `.rookery-incoming-N`, as numbers, with an empty `names`. Its chip was gone.

**Found by** an independent tester.

**Cause.** Only errors of staging sent the files to `$TMPDIR`. Directories are made later. A failure there kept the staging folder, wrote `names` to the same full disk, and dropped the error.
If the folder could not be opened for the install, all the files were dropped.

**Fix.** On a temporary chip, whenever the install leaves a file or a directory out of its place, all are asked for again and put in `$TMPDIR`. That may be full too, so `names` is also written before the install begins,
and is only replaced by a whole new list. The staging folder is still kept, since it may hold a displaced file of the user's.

**Test.** `TestRunKeepsWhatCannotBePutInPlace`.

**Cost.** One small file more for each folder that `run` changes, and a second copy of the results after such a failure.
