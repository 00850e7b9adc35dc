# n74: a `--connect` job that was too large was refused after two minutes, for a wrong reason

**How it showed.** Its folder fitted no host's store. It was sent again and again, and the error was `connection reset by peer`.

**Found by** a tester of many hosts.

**Cause.** The host answered and hung up while the client was still writing. That passed for a broken network, which a job waits out.

**Fix.** The client reads the answer while it writes, and the host hangs up only after the client. The job is refused in seconds, and told which disk is full.

**Test.** `TestAFolderFromOutsideThatIsTooLargeIsRefused`.

**Cost.** None.
