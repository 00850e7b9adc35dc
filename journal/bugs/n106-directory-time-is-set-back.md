# n106: the copy-back set back the time of a directory that the host had changed
**How it showed.** While a job appended to `src/a`, the user added `src/new`. Afterwards `src` had its old time again, and the host's `make` did nothing for a rule that depends on it.

**Found by** an independent tester.

**Cause.** Every directory above a change comes back with the job's time for it, and that was always set.

**Fix.** A directory that is found with another time than it was taken in with gets the later of that and the job's. That says nothing of the top, which holds the staging folder, or after a client was killed, or of what
the host does during the install. So in the end the names are compared too: if one has come or gone that the job left alone, the time is not set back.

**Test.** `TestTheTimeOfADirectoryThatTheHostHasChangedIsNotSetBack`.

**Cost.** One listing of each directory that comes back. In those three cases, a change that leaves the same names, such as a `touch` of the directory, was not seen: [n163](n163-directory-time-after-a-kill.md) mends the first.
