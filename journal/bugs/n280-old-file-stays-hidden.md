# n280: an old file that could not be removed stayed under a hidden name, with status 0

**How it showed.** On a file system that cannot swap two names, such as NFS, the `unlink` of a replaced file failed. The job ended with 0, and the old file stayed for good as `.rookery-incoming-N-old-M`.
It was shown with errors that `strace` injected.

**Found by** the author of the fix of [n247](n247-attach-leaves-a-failed-clients-files.md).

**Cause.** `swap` dropped the error if the name had come free.

**Fix.** The job's file still gets the name, and the copy-back then fails, as it does where names can be swapped. The next `attach` finds the hidden name in the claim, and clears it away.

**Test.** `TestAnOldFileThatCannotBeRemovedIsNotPassedOver`, in internal/client.

**Cost.** None.

If it is the staging folder itself that cannot be removed, once all is in place, that is still no failure. It holds none of the user's files.

**Attack.** 95 random jobs on bindfs and sshfs, with no errors injected, all ended with 0 and left no file under such a name.
