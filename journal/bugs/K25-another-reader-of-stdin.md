# K25: another reader of a job's stdin got the same bytes, or missed some

**How it showed.** A shell that read a job's stdin file between two reads of the job met the end of the file, with status 0. With a pipe both got the same bytes, and the status was 125. Bytes that the host had changed since they were sent stayed old.

**Found by** the model that mended the streams, which wrote them down as limits.

**Cause.** The job's read and the host's were two steps. The client read a file up to 1 MiB before the job, and a pipe up to 10 ms after it.

**Fix.** A read or seek waits until the client has made it on the host. Bytes are still sent ahead, for a job that loses its client, but a file is now read by position. See [the design](../another-reader-of-stdin.md).

**Test.** test/shared_input_test.go, and `spec/rivals`.

**Cost.** Up to a second for each job, and a tenth of its time. A read now waits for a client that is stopped.

**Still open.** A job that reads faster than that goes ahead of the host again. Another reader that first comes in such a moment gets the same bytes, and the status is 125: see [test/open](../../test/open/K25-two-readers-get-the-same-bytes).
Two programs that both read a large file to its end used to get separate parts of it even then.
It repeats, and to wait in every read [was timed, and lost](../asking-the-host.md#what-it-does-not-end).
