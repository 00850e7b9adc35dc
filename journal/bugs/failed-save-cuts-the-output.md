# A job whose image could not be saved lost the end of its output

**How it showed.** `TestALostIndexOfAWatchedDirectoryHaltsNoKernel` missed the job's last line. The status was 125 and the error right, but neither told of the output.

**Found by** `./test.sh hunt -with stall` ([steady-tests.md](../steady-tests.md)).

**Cause.** The client wrote what it still had of the output only if the job's last word brought no failure. Otherwise it exited while its writer was at work.

**Fix.** Once that word has come, the client writes all the output before it reports anything (`close`, client/session.go).

**Test.** `TestAJobWhoseImageCannotBeSavedHasAllItsOutput`, whose slow reader got 65,536 of 78,894 bytes before.

**Cost.** Such a client now waits for its reader, as that of any other job does.
