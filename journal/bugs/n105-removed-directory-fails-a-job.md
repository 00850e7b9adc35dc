# n105: one job's copy-back failed another job in the same folder, or showed in it
**How it showed.** Five clients shared a folder. A few jobs in a hundred were refused with "readdirent: no such file or directory", or saw another's `.rookery-incoming-N`.

**Found by** an independent tester.

**Cause.** `getdents` gives ENOENT for a directory that was removed after it was opened, and the scan took that for a failure. Staging folders were left out by a list of those at the top, which was made before the scan.

**Fix.** Such a directory counts as empty, unless it is the top. The scan of a job's folder leaves out what clients keep there by its name, at any depth, as it meets them.

**Test.** `TestADirectoryMayBeRemovedAsItIsListed`, `TestWhatClientsAreCopyingBackIsLeftOut`.

**Cost.** A job does not see a name of the very form that clients give: a directory `.rookery-incoming-N` or `.rookery-old-N`, or a file `.rookery-incoming-N-M` or `.rookery-incoming-N-old-M`, where N and M are numbers.

## The user's own files
**How it showed.** That fix hid every name that began so, such as `.rookery-incoming-notes`, and said nothing. An empty directory with such a name was even removed. **Found by** a review of this journal.

**Fix.** Only those forms count. The client names what it leaves out, unless that is a private directory, as a client's is, or a file that is named after a staging folder at the top.

**Test.** `TestNoFileOfTheUsersIsHiddenInSilence`, in test.

**Cost.** It may name what is another client's after all: on a file system without modes, or if that client's folder is another one.

## A private directory of the user's
**How it showed.** A user's own `.rookery-incoming-1` of mode 700 was hidden in silence, and removed if it was empty.

**Fix.** The last six digits of a client's number now follow from the first eight. Whatever lacks such a number is named when it is left out, and is not removed for being empty.

**Test.** `TestAPrivateDirectoryOfTheUsersIsNotTakenForAClients`, in test, and `TestEmptyStagingFoldersAreClearedAway`.

**Cost.** The names are longer. What a client of an earlier build has left is named by every job, until the user removes it.

**Attack.** An independent review of each use of these names found no fault.

Another ran 180 jobs from six clients at once, in a folder and in one inside it. None failed, lost a file or saw a client's.
