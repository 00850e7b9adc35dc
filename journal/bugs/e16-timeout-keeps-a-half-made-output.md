# e16: a half-made output came back after `--timeout` or `kill`

**How it showed.** When make was run by a script, the file that it was writing was copied back, and the next make took it for up to date. So it was after SIGTERM to the client.

**Found by** the search for bugs at a93e484.

**Cause.** The second between SIGTERM and SIGKILL ended with the first process, and only that one's group got SIGTERM. A client's SIGTERM reached the first process alone.

**Fix.** A stop sends SIGTERM once to every process group of the job, and kills only when all have gone or the second is over (job/signal.go). A job is stopped so, too, if its first process
fails after the client's SIGTERM, or if the user has interrupted it and it still has a file of its folders open for writing when the wait for that ends.
SIGCONT follows SIGTERM, as with `timeout`: at first a make that was itself stopped could not clean up.

**Test.** `TestAJobThatIsStoppedMayRemoveWhatIsHalfMade`.

**Cost.** A job with a process that ignores SIGTERM now always takes the whole second to stop. A server does not outlive a job that fails after such a signal.
