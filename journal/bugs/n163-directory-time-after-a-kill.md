# n163: the copy-back still set back the time of a directory whose names were the same
**How it showed.** While a job appended to `a`, the host touched the job's folder itself, or replaced a file there by a rename. Afterwards the folder had its old time again.

**Found by** an independent tester, from what [n106](n106-directory-time-is-set-back.md) admits.

**Cause.** The staging folder moves the time of the top, so that was judged by its names alone.

**Fix.** The client notes that time just before and after it makes the staging folder, and looks again when the install begins (`topRedated`).

**Test.** `TestTheTimeOfTheTopIsNotSetBack`.

**Cost.** Another staging folder, of another job or of a second mount of the folder, counts as the host's change. The top then keeps that later time, as the directories below it already did.

**Still open.** A change that leaves a directory's names the same is not seen if a client was killed in the copy-back (test/open), or, by the code, if it falls within the install. The install's own renames move the same time, and
a removal leaves no other trace. To take every such time for the host's would lose the job's time for each directory that a killed client had begun on, which `TestTheTimeOfADirectoryThatTheHostHasChangedIsNotSetBack` forbids.
A list on the disk of the directories that were begun on would narrow it to those. That was not tried. No file's bytes or time are affected.
