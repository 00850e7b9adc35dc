# oc3: a writer that waited to open a FIFO did not count

**How it showed.** A reader got a false end, or the writer failed after a rename, or hung.

**Found by** a model that tested the fixes of `rookery riscv64` that followed c3ad71be.

**Cause.** The client tried `O_NONBLOCK` by path every 10 ms, in the belief that nothing can cancel Linux's `open`.

**Fix.** It waits in a real `open`. A restarted call reads its path again, so emptying the path and signalling the thread cancels it. That also deletes the looks for a writer.

**Test.** `TestAFIFOIsTheHostsOwn`, "a writer that waits" and "an open that is given up".

**Cost.** A thread for each open that waits.
