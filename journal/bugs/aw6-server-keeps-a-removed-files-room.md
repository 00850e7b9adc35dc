# aw6: the host's `rm` of what a job had written freed no room

**Found by** a model that tested full disks at 8e51c2cd. 0b1bbdee has it too.

**Showed** One job idled in a folder on a disk of 10 MiB. Another wrote 6 MiB and ended, and the host removed the file. The same job then failed with "no space left on device".

**Cause** The server keeps descriptors of the files that were lately written. They aged only as others were written, or when the folder had no job.

**Fix** They age by time too, within about two seconds, and those of removed files go when a job starts. A file that a guest has open has a descriptor of its own, until its last change is made.

**Not chosen** To drop one at the guest's close. A `chmod` that is still on its way would miss a file that the host has just moved.

**Tests** `TestAWrittenFileThatTheHostRemovesGivesUpItsRoom`, `TestANewJobFindsTheRoomOfARemovedFileFree`.

**Cost** Up to 512 calls of `statx` when a job starts beside one that writes.
