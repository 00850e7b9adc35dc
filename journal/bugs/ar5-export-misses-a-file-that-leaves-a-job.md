# ar5: an export lacked a file that had left a job's folder

**How it showed.** A process that had outlived its job moved `/job/f` to `/root` while an earlier job was read. The status was 0, and the archive had the file nowhere. Likewise, changes to a folder that came after the chip's files had been read got into a finished job's record.

**Found by** a model that tested the operator's tools at 6d5399bb.

**Cause.** Each part was compared only with itself, and over its own stretch of time.

**Fix.** The rule of [ar4](ar4-export-misses-a-volume-first-used-meanwhile.md). A kernel gives a sum of the versions in each tree of a job, before anything is read and after the tree has been. A folder that was not behind at the start is not read. One that was, is out of reach and has had more changes since, is named.

**Not chosen.** Listing the chip's files again after the last job. It is enough that all the stretches share a moment, and a longer one would name harmless changes. Cutting a folder's journal at the moment: a later removal blanks earlier changes.

**Tests.** `TestAnExportNamesAJobThatChangesBeforeItsTurn` and `TestLaterChangesToAFolderAreLeftOutOrNamed`.

**Cost.** A third survey of each job's changes, and a second list of the folders that are behind.
