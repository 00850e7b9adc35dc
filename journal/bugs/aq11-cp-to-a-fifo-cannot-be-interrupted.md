# aq11: `cp` to a FIFO could not be interrupted

**How it showed.** `timeout 3 rookery cp JOB:f fifo` hung if the FIFO had no reader, or an idle one. No release had it.

**Found by** a model that tested clients and connectors at 6d5399bb.

**Cause.** `cp` had begun to catch signals, in order to remove its drafts, and nothing ended the `open` or the `write`.

**Fix.** A goroutine makes those calls, and an interrupted copy does not wait for it. SIGQUIT now interrupts a copy as the others do.

**Test.** `TestACopyToAFifoCanBeInterrupted`.

**Cost.** One more copy in memory of what goes to a stream.
