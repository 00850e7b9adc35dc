# K21: a job won a name while its server was restarting

**Found by** a model that listed what the documents and the journal admitted at 0b1bbdee.

**Showed** The server was killed, and the host made `lock`. The job's `O_EXCL` of it succeeded too, and the status was 125.

**Cause** The gateway stopped awaiting all changes as soon as it had no server.

**Fix** They [wait while one is expected](../waiting-for-a-folders-server.md). In a deserted folder the bug stayed until 0.4.0, in which they [always wait](../no-server-no-progress.md) (`TestAJobWaitsForItsFolder`).

**Tests** `TestAJobLosesANameThatTheHostWinsWhileTheServerRestarts`, `TestANameIsNotWonWhileAServerIsExpected`, `TestAnAwaitedChangeThatALostServerHadBegunHasOneWinner`, and `impatient` in `spec/leases`.

**Cost** A job pauses while its server restarts, and for 10 seconds more when its folder's host is lost.
