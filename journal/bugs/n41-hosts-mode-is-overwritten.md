# n41: the copy-back overwrote a mode or an attribute that the host had just set

**How it showed.** While a job ran `mkdir -p s`, the user made `s` with mode 700. The copy-back opened it to 755, with no word. An extended attribute that the host set on a file which the job rewrote was lost. **Found by** a tester of the clients.

**Cause.** A directory's mode was never held against what the host had by then, and a file was compared without its attributes.

**Fix.** A directory that the host has made, or given another mode, keeps that, and the command says so. What the host has done to a file's `user.*` attributes is done to the job's version too; if both have changed the same one, both files are kept.
After a client that was killed in the copy-back, the job's mode still wins where that client's unfinished work looks the same: see [n237](n237-second-client-misjudges-the-first.md).

**Tests.** `TestTheModeOfADirectory` and `TestAnAttributeThatTheHostSetsMeanwhileIsKept`, in internal/client. **Cost.** One more call for each file that is replaced.
