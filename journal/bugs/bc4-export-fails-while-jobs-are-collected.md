# bc4: `export` ended with 125 while jobs were being collected

**How it showed.** Finished jobs were collected one after another during an export, and no archive was written.

**Found by** a model that checked the fixes of backups after 6d5399bb.

**Cause.** A job that is gone before it has been read spoils the archive's one moment, and an export tried only three times.

**Fix.** A try that fails while a listed job has been taken is not counted. An export waits that out, as it does running jobs.

**Test.** `TestAnExportOutlastsJobsThatAreCollected`.

**Cost.** Each try reads the chip's files again. An export to a pipe or to stdout cannot begin anew once it has written, and still ends with 125, but says why.
To leave the job out was rejected: it may have had its folder's changes, which are then in no archive of that moment.
