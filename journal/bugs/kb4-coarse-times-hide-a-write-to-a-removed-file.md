# kb4: coarse times hid the host's write to an open file that a job had removed

**How it showed.** On a disk with whole seconds a job wrote a file and removed it, and the host wrote it in the same second. The job went on reading its own bytes, with status 0.

**Found by** a model that tested the fixes of this round. 0.4.0 has it too.

**Cause.** The server forgot the file's copy and view with its last name, and so its doubt.

**Fix.** They last while the file is held, and follow the `ctime` of the removal.

**Test.** `TestAnEditInTheSecondOfAJobsRemovalIsSeen`.

**Cost.** A small removed file that is in doubt is read at each poll while it is open, as one with a name is.
