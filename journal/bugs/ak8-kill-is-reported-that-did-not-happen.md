# ak8: a kill for `--memory` was reported that did not happen

**How it showed.** A job ended with 0, and was told that a process had been killed.

**Found by** a model that checked a record of requests at 0b1bbdee.

**Cause.** The anchor noted the kill as it sent the order, and the process ended first.

**Fix.** The order is a request that ends at the process's home, and only its success is noted. No thread leaves the ledger meanwhile, or the job could end before the note.

**Test.** `TestOnlyKillsThatHappenAreReported` searches for the delay at which the two meet. It failed before, for two seeds of four.

**Cost.** The job's threads wait a round trip to end, during a kill.
