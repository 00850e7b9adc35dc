# n36: after `--timeout`, a slow reader lost the end of the output

**How it showed.** `rookery run --timeout 2s ... | (sleep 7; cat)` gave the first 64 KiB of what the job had written before it hung, and no word of the rest. **Found by** a tester of the clients.

**Cause.** Once a job is overdue, the client waits only 3 s for anything, and that included its own reader. It told of output that was not written only if the chip kept the job.

**Fix.** Where leaving would lose the output, the client waits 20 s, as it does for files. It cannot wait for ever, or a reader that is stuck would defeat `--timeout`. If it does leave it says that the rest is lost, and the status is never 0.

**Test.** `TestATimeoutLosesNoOutputToASlowReader`. **Cost.** `run` may end 17 s later behind a reader that is stuck.
