# n11: `rookery run yes >/dev/full` never ended

**How it showed.** The command dropped the job's output for ever. On Linux `yes` gets an error, and ends. **Found by** a tester of the fix for [e7](e7-run-kills-its-job-when-output-fails.md).

**Cause.** That fix sees the job through, and never told it that its output had failed.

**Fix.** A job that ends by itself is still seen through. But after 64 MiB or a minute of dropped output, its writes to that stream fail with `EIO`. They raise no SIGPIPE, as a full disk does not, so a build is not killed. The files come back, and the status is 125.

**Test.** `TestAnEndlessWriterHearsOfAFullOutput`, in test.

**Cost.** None.
