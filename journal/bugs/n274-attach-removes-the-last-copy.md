# n274: an `attach` that failed removed the host's only copy of a job's files

**How it showed.** A copy-back failed, and said that the job's files "are in" its staging folder. The next `attach` failed while it collected them, and said "nothing there was changed".
But the folder was gone. If the chip then lost or dropped the job, no copy was left.

**Found by** an attack on the fix of [n262](n262-attach-removes-the-users-work.md). It is a regression of the fix of [n247](n247-attach-leaves-a-failed-clients-files.md).

**Cause.** `attach` removed the folder when the first file came.

**Fix.** It does so when all have come and are on the disk, and not at all if the chip could send only some. It cannot wait until they are in place: the hidden names that the folder lists must go before that.
If it then fails to put them in place, it keeps its own folder.

**Test.** `TestAFailedClientsFolderStaysUntilAttachHasAllTheFiles`.

**Cost.** As before n247, the disk needs room for both copies, or the user must remove the first. The folder of a client that was killed still goes when the first file comes: nobody was sent there.

An independent attack had four clients fail in a row, had the job replace and remove files, and changed the folder that was left. It found nothing.
