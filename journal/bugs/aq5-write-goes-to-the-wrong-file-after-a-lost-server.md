# aq5, bs2: after a lost server, a write went to the wrong file, or failed

**Found by** models that tried to break the fixes of live folders, before their release.

**Showed** While a folder had no server, the host rotated a log that a job had open without `O_APPEND`. The job's write, `ftruncate` and `fchmod` went to the host's new file, with status 0 (aq5).
If the write first needed the old bytes of a file that had moved to another directory, it failed with `ESTALE` (bs2).

**Cause** As for [ai5](ai5-moved-file-is-missed-after-a-lost-server.md), whose fix covered only appends and locks. A write beyond the end of another file was taken to harm nothing.

**Fix** A new server searches for the file of every change or fetch that an earlier one had held. A write or a cut that meets another file with other bytes is a conflict.

**Not chosen** To search for files that were not held: a `>` after an editor's save would then empty the editor's backup.

**Tests** `TestEveryUseOfAnOpenFileFollowsAMoveThatNoServerSaw`, `TestAWriteFetchesAFileThatMovedAsItsServerDied`.

**Cost** One search of the folder for each such file.
