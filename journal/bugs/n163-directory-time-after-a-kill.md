# n163: the copy-back still set back the time of a directory whose names were the same
**How it showed.** While a job appended to `a`, the host touched the job's folder itself, or replaced a file there by a rename. Afterwards the folder had its old time again.

**Found by** an independent tester, from what [n106](n106-directory-time-is-set-back.md) admits.

**Cause.** The staging folder moves the time of the top, so that was judged by its names alone.

**Fix.** The client notes that time just before and after it makes the staging folder, and looks again when the install begins (`topRedated`).

**Test.** `TestTheTimeOfTheTopIsNotSetBack`.

**Cost.** Another staging folder, of another job or of a second mount of the folder, counts as the host's change. The top then keeps that later time, as the directories below it already did.

## After a client was killed
**Fix.** The next client took every moved time for the killed one's. It now does so only for the top, and for a directory in which a name that the job has changed is no longer as it was taken in.

**Test.** `TestTheTimeOfADirectoryThatAKilledClientHadNotBegunIsNotSetBack`. **Cost.** One more look at each changed name, in such a directory.

## Long after the kill
**Fix.** A rename moves the ctime of its file as it does the time of the directory. So a time that is more than two seconds past that of every changed name is the host's, though the killed client had begun there (`mayHaveMoved`).

**Test.** `TestATimeThatIsGivenWellAfterAKilledClientsWorkIsNotSetBack`. **Cost.** One more `stat` of each such name.

**Still open.** A change that leaves a directory's names the same is not seen within those two seconds (test/open), which coarse file systems need, or, by the code, within the install, whose own renames move the same time. Nor is it after a killed client's removal,
which leaves no other trace, or in the top, which had its staging folder. To take every such time for the host's would lose the job's time for each directory that a killed client had begun on, which `TestTheTimeOfADirectoryThatTheHostHasChangedIsNotSetBack` forbids.
No file's bytes or time are affected.

**Attack.** An independent review asked whether the next client's clearing of hidden names could pass for the host's change, and found that it does not, since such a name is gone.
