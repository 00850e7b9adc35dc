# ad2: a stdout that had failed cut stderr short

**How it showed.** `TestNoSyncSucceedsForOutputThatAFullDiskHasRefused` lacked the job's last lines in one run of 30. The status was 125 all the same.

**Found by** a run of `./test.sh` under load.

**Cause.** The client ended at stdout's error, and did not wait for the goroutine that writes stderr.

**Fix.** It waits for both, and then gives the first error.

**Test.** `TestAFailedStdoutCostsNoneOfStderr`.

**Cost.** None.
