# n66: a file that an idle server had open came back dated 1970

**How it showed.** A job left an idle server with a file open, and ended with 0. What the host had built from that file was then "up to date" for ever. And `make; server >log &` built everything again on every other run.
**Found by** a tester of the fix of [a2](a2-a-pause-cuts-the-output-short.md), which had caused it.

**Cause.** Every file that was open for writing was taken for half made, though the job was not.

**Fix.** If the job is a success because all that it has left waits for somebody outside, a file keeps the time that it has on Linux, unless it has been written since (`restedAt`).

**Test.** `TestNoEditIsLostToMake/n66`, and `TestAHalfMadeFileDoesNotPassForFinished`, which used to ask for 1970 here.

**Cost.** A stage that nobody waits for, and that itself waits for another job with no timeout, leaves its file with the time of its last write. The user is told that the file was still open.

After a job that had failed, a source that was dated 1970 was older than what the host had built from it. Nothing tells such a source from a half-made product, which needs that date.
So a file that is still being written no longer replaces one that the job was given. It is put beside that, as `NAME.rookery`, and the user is told (`setUnfinishedAside`). The folder keeps the old file, which is whole and has its place in the order.

**Test.** `TestAnUnfinishedFileHidesNothingFromMake`. Its third story is the server that has written since.

**Cost.** After such a job the new end of an old log is in `log.rookery`, and each further one leaves another.
