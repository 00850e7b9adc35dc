# n223: a second reader of a stdin that was a file could not be killed

**How it showed.** With no fault. In a job that was started with `--detach` and a file as its stdin, two processes read that, and the second outlived `kill -9` until a client attached.
And while one process waited to read, `perl` could not even start, since it asks for the offset of its stdin. A regression from [n189](n189-redirected-file-cannot-seek.md).

**Found by** an independent tester, after a remark in n189's journal.

**Cause.** A read keeps the description's offset while it waits. The wait for an offset took no interrupt, since on every other file it ends by itself.

**Fix.** On a `caps.Distant` file an interrupt ends that wait. A read then fails or restarts as on a pipe, and `lseek` always restarts. An `lseek` that only asks for the offset does not wait. The first reader still keeps the offset, so each read is one run of the file.

**Test.** `TestSignalsReachThoseWhoWaitBehindAReaderOfStdin`.

**Cost.** A field in `caps.Seek`.

## The end of a copy
**How it showed.** A `splice` or `sendfile` that had copied a part of stdin waited to move the offset, without interrupt, while another reader had that and waited for a client. **Found by** reading the code.

**Fix.** It moves the offset without waiting, as on Linux. **Test.** `TestACopyFromStdinEndsThoughAReaderWaits`. **Cost.** None.
