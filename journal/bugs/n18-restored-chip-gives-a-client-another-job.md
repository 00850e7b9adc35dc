# n18: after a chip was put back to a backup, a waiting client took over another job

**How it showed.** A client waited through `down`. The state was put back to a backup, and somebody started a job. The old client got that job's output, its files and its status 0, and the job's own client was displaced. **Found by** a tester of the operator's tools.

**Cause.** Attachments and jobs are numbered by a counter in the log, which the backup sets back. A client that resumed was known by those numbers alone. And until the counter had passed its attachment again, it got no answer at all, since a later leader might have issued it.

**Fix.** Each client has a random number, which its job keeps, with its last attachment. A client that resumes with another number, or that was answered on a later attachment than the job knows, is told that its job was lost. The discard with which a client
lets go of its job after an expiry names that number too. A leader that hears from an attachment which it has not issued commits a window, which shows that there is no later leader, and then says that it has expired.

If the backup has the client's very attachment, and the client has had more on it since, the kernel still halted with "history is lost": see [n94](n94-backup-under-a-live-client.md).

**Test.** `TestAClientDoesNotResumeAnotherJobOfItsNumber` in test, and `TestAClientOfAHistoryThatWasGivenUpExpires` in internal/sim.

**Cost.** Three messages and a job's record have new fields.
