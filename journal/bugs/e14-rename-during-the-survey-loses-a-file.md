# e14: a file that was renamed while the job's changes were listed was removed from the host

**How it showed.** A job left a process that moved a file between two directories. In a third of the runs the host then had it under neither name, with status 0.

**Found by** the search for bugs at a93e484.

**Cause.** Each directory is listed at another moment, while the job's other processes went on. Besides, a listing that failed counted as an empty directory.

**Fix.** If the census at a job's end finds processes left, its accounts stay open, and a client's reading begins with a *standstill* (`internal/kernel/job/linger.go`): every thread of the job is held before its next instruction,
and the listing waits until two censuses in a row find no call unfinished and no thread on its way. The threads go on when the last file has been sent, or the client has gone. Any error of the listing is now the copy-back's failure.

**Test.** `TestChangesAreListedAtAStandstill`.

**Cost.** A server that a job has left stands still while that job's files are copied back, for as long as the client takes.
