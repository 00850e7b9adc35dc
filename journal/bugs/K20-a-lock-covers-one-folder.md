# K20: a lost lock covered only its own folder

**Found by** a model that listed what the documents and the journal admitted at 0b1bbdee.

**Showed** A job locked a file in one folder, and read a count in another. Its client was killed, and the host took the lock and counted. The job then wrote over that, with status 0.

**Cause** The gateway did not know which mounts were one job's.

**Fix** It is told, and a lost lock is noted in all the job's folders. The blame waits until the lock is known not to have been kept. [The lock itself still ends](../waiting-for-a-folders-server.md#what-cannot-be-had) with a serving client.

**Tests** `TestALostLockCoversTheJobsOtherFolders`, and `TestAKeptLockBlamesNothingInTheJobsOtherFolders` against false conflicts.

**Cost** One message for each of a job's folders after the first.
