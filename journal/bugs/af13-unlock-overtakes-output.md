# af13: the release of a lock overtook output

**How it showed.** With its client paused, a job printed to `>>out` under a lock of its folder. The next holder's line came first. Four busy jobs with no fault did not show it. 0b1bbdee has it too.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** Output goes through the client, and the release through the folder's server. Only a use of the stream's own name waited for the output.

**Fix.** A lock names the job that has set it. Before the gateway ends or weakens one, by a call, a close or an exit, it has that job's client confirm all earlier output, to a pipe too. The locks of streams and of inherited descriptors wait likewise.
The earlier guess, that each description would have to carry its job's streams from the `open`, was wrong.

**Test.** `TestALockIsKeptUntilTheOutputIsWritten` and `TestALockWaitsForNoClientOfAJobThatIsKilled`.

**Cost.** A message to the anchor for each release, and a round trip to the client if the job has printed since the last. A stopped client or a stuck reader holds the release up, but only for a second once the user has asked for the job's end.

**Second fix.** A name can be a lock or a sign too. That was thought to need a stopped client, but on a busy host `echo $i; mkdir d` showed the directory before the line in 43 rounds of 100.
Now each call that changes a folder by a path waits for the output too, and none of 100 does. The test is `TestAChangeOfANameComesAfterTheOutput`.

It costs a message to the anchor for each such call, which so waits while that is blocked, and a round trip to the client if the job has printed since the last. [The fear for builds](../one-file-two-roads.md) could not be told from the noise of a host with a load of 320. Seconds, in two runs on three kernels:

| | before | after |
|---|--:|--:|
| making and removing 1,000 files | 9.4, 7.5 | 8.5, 9.3 |
| the same, and printing each name | 7.6, 11.6 | 12.0, 10.9 |
| `make -j3` of 24 small files | 5.3, 3.7 | 4.6, 2.5 |

**Third fix.** That wait ended once the client was five seconds behind. It no longer does: see [asking the host](../asking-the-host.md), and `TestAChangeOfANameWaitsForTheOutputOfAStoppedClient`.

**Fourth fix.** A change through a descriptor or a mapping waits too: see [the job's silence](../a-jobs-silence.md), and test/output_order_test.go.

**Limits.** Output is not ordered before anything in the chip's own files, as in `/tmp`, or while the job has no client. What a job's terminal has yet to pass on does not count as printed.
