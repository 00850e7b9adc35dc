# An open failed with ESTALE for a file that another folder had yet to send

**How it showed.** A job with no client had made `inner/log`. A job in `inner` could see that file, and could not open it. It came with the rule that an open waits until the server holds the file, and no release had it.

**Found by** `TestChangesThatBelongToNoJobAreCarried`, which a model ran as it fixed backups.

**Cause.** The second job's server could not find the file, since the first folder's journal had not reached the host. That was taken for the host's having removed it.

**Fix.** If a change of the file, or of a directory above it, waits in a folder that is out of reach, the open goes on as it would in that folder.

**Test.** That one.

**Cost.** None.
