# s17: a job's `utimensat` was dropped

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** The host stored through a mapping to a file that a job had only listed. A second later the job set its mtime. The call and the job gave 0, and the host kept its own time.

**Cause** The server left the time out whenever the chip had not seen all of a file, so that an old time could not hide a later edit from `make`. It did not ask which had come first.

**Fix** The change says when the job made it. The time is left out only if the host's edit is later, as it would then have been replaced on Linux, and the command says so. The server remembers the edit's time across the job's own writes, which move the ctime.

**Test** `TestATimeIsSetUnlessTheHostsEditIsLater`.

**Cost** None.
