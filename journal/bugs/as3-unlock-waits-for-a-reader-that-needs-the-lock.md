# as3: an unlock waited for a reader that needed the lock

**How it showed.** In `rookery run --dir . producer | consumer`, both took one lock now and then, and hung once the pipe was full. No release had it.

**Found by** a model that tested the fixes of the streams.

**Cause.** On Linux the producer waits in `write`, with no lock. Here the chip takes that write, and since the fix of af13 the next release waited for it. Its author had guessed wrongly that this needs two processes in the job.

**Fix.** The client ends the wait once its pipe has been full for a second with nothing written, and at once from then until it has caught up.

**Test.** `TestAnUnlockDoesNotWaitForAReaderThatIsStuck`.

**Cost.** Behind a reader that stalls so long, the next holder's output can come first again.
