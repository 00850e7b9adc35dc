# s12: a replay undid the host's cut in silence

**Found by** a model that tested live folders at 0b1bbdee. It was known, and admitted only in the journal.

**Showed** The host cut off or zeroed bytes that a job had just added, set the mtime back and synced. After a loss of power the bytes were written again, with status 0 and no message.

**Cause** That edit leaves just what a loss of power leaves, and the replay took such a file for the job's own.

**Fix** The inode's ctime tells them apart: a loss of power leaves none that is later than the one which the job's last change left. Such a file is a conflict, with both versions and status 125.
Where the ctime has not moved, no rule can tell, and the job's bytes must not be lost either. So a file is now the job's own only if its inode is still as it was before the job's changes. Any other whose bytes the replay alters is named.
A replayed `chmod` or change of extended attributes also undid a later one of the host's: the file now keeps those, and is named.

**Failed attempt** The first fix only named the file, since the ctime misses an edit within the same tick of a coarse clock, and zeros that `fdatasync` has sent without the inode.

**Second fix** Such an edit takes a program that has the file open for writing. The chip now remembers with each change whether the server saw one, or has told of a write since. Any bytes that the replay would overwrite in such a file are a conflict
(`TestAReplayKeepsTheUndatedZerosOfAKnownWriter`). A writer that comes after the job's last change, is not reported before the power fails, and syncs its bytes without the inode, [leaves no trace](../replay-after-power-loss.md#what-no-rule-can-tell).

**Third fix** So that such a writer loses nothing, a file is now copied before a replay writes over any other bytes in it, zeros too, and the note names the copy (`TestAReplayKeepsTheZerosThatItOverwrites`).
The status stays the job's, since a plain loss of power leaves the same state. A file that is only too short is not copied.

**Left** A file whose last link is outside the folder cannot be found, and is not written again.

**Tests** `TestAReplayKeepsACutOfWhatTheJobHadAdded`, `TestAReplayOfTheJobsOwnWorkNamesOnlyWhatItMends`, which replaces a test that asked for silence in these very states, and `TestAReplayKeepsTheHostsLaterMode`.

**Cost** After a loss of power the command has a note for each file that lacked bytes, and the server reads those files twice. One with zeros in their place is copied to `$TMPDIR`, and the replay fails until there is room for that.

**Tried and undone** To end with 125 wherever such a copy is named. Plain losses of power then failed their jobs: three of the four cases of `TestBytesThatARebootHasLostAreWrittenAgain`, and many seeds of `TestRandomChangesAreMadeOnceThroughAReboot`. The host's version is kept either way.
