# n105: one job's copy-back failed another job in the same folder, or showed in it
**How it showed.** Five clients shared a folder. A few jobs in a hundred were refused with "readdirent: no such file or directory", or saw another's `.rookery-incoming-N`.

**Found by** an independent tester.

**Cause.** `getdents` gives ENOENT for a directory that was removed after it was opened, and the scan took that for a failure. Staging folders were left out by a list of those at the top, which was made before the scan.

**Fix.** Such a directory counts as empty, unless it is the top. The scan of a job's folder leaves out what clients keep there by its name, at any depth, as it meets them.

**Test.** `TestADirectoryMayBeRemovedAsItIsListed`, `TestWhatClientsAreCopyingBackIsLeftOut`.

**Cost.** A job no longer sees a file of the user's whose name begins with `.rookery-incoming-`, or a directory whose name begins with `.rookery-old-`. It could not change one before.
