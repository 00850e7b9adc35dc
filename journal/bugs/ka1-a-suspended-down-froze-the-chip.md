# ka1: a `down` that was suspended froze the chip for five minutes

**How it showed.** Ctrl-Z just as `down` had the kernels saved left them all standing still, while `status` called them running. It came with that rest, after c3ad71be.

**Found by** a model that tested the core at 34875b96.

**Cause.** Kernels rested until the caller hung up, or a census's five minutes were over.

**Fix.** A rest only spares a replay, so it lapses by itself after 20 s.

**Test.** `TestKernelsDoNotRestLongForACallerThatIsSuspended`.

**Cost.** A `down` that takes longer than that leaves something to replay.
