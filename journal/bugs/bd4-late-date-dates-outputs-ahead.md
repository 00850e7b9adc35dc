# bd4: a late answer about the date left outputs in the future

**How it showed.** In a test of the folder's server, whose clock differed from the chip's, the chip's date took 1.5 s to arrive. An edit that followed a job's synced write was then older than that. It has not been shown on a whole chip.

**Found by** a model that fixed av1, by asking what could make its test unsteady.

**Cause.** The offset errs high by the answer's delay, and a sync waits for the host's clock to pass the outputs' times. But it took any time that was over half a second ahead for one that the job had chosen.

**Fix.** That bound grows by the doubt of the comparison, up to ten seconds.

**Test.** `TestALateDateLeavesNoOutputInTheFuture`, in internal/storage/folder.

**Cost.** After such an answer, each of the job's syncs and its end can take as much longer.
