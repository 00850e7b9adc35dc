# K25: another reader of a job's stdin got the same bytes, or missed some

**How it showed.** A shell that read a job's stdin file between two reads of the job met the end of the file, with status 0. With a pipe both got the same bytes, and the status was 125. Bytes that the host had changed since they were sent stayed old.

**Found by** the model that mended the streams, which wrote them down as limits.

**Cause.** The job's read and the host's were two steps. The client read a file up to 1 MiB before the job, and a pipe up to 10 ms after it.

**Fix.** A read or seek waits until the client has made it on the host. Bytes are still sent ahead, for a job that loses its client, but a file is now read by position. See [the design](../another-reader-of-stdin.md).

**Test.** test/shared_input_test.go, and `spec/rivals`.

**Second fix.** A job that had waited for a second went ahead of the host again, and so did every splice. Another reader that first came then got the same bytes, with 125.
Now a job goes ahead only while [no other program can read](../another-reader-of-stdin.md#only-a-job-that-is-alone-hurries), and a splice or a `sendfile` waits as a read does.
The tests are `TestNoByteOfStdinGoesToTwoReaders`, `TestAScriptReadsStdinBesideAJobThatReadsFlatOut` and `TestACopyFromStdinWaitsForAStoppedClient`.

**Cost.** A round trip for each read, while another program has the input open. A read waits for a client that is stopped.
