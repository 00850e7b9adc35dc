# ai5, ai6: after a lost server, an append and a lock missed a moved file

**Found by** a model that tried to break the fixes of live folders, before their release.

**Showed** While a folder had no server, the host rotated a log that a job had open. The job's appends went to the new log. Its `flock` of a moved file was granted though the host held it. The status was 0.

**Cause** What has waited for a server reaches it before the gateway has traced the file, so it went by the old path.

**Fix** A server that is not the first searches the folder for the file of such an append or lock (`regain`).

**Later** A directory is searched for too. A file that has left the folder cannot be found, and its append went to the name. If a server had held it, the bytes now go to the refuge, with status 125 (`TestAnAppendGoesToNoOtherFileIfItsOwnLeftWhileThereWasNoServer`).

**Left** The lock of such a file is granted. The command names the file, and the status is 125.

**Tests** `TestAnOpenFileThatMovesWhileThereIsNoServerIsFoundAgain`.

**Cost** One search of the folder for each such file.
