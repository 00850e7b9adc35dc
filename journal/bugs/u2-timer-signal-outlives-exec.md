# u2: a timer's signal outlived `execve`

**How it showed.** With a periodic `timer_create` timer and three threads, half of the new programs died of SIGALRM.

**Found by** a model that tested the kernel and the core at 0b1bbdee.

**Cause.** The timers were deleted, but not their pending signals.

**Fix.** `endPOSIXTimers` drops them from both queues. A signal that is still on its way to the thread is dropped when it arrives, by the timer's id, which is never used again.

Comparing the times of the firing and the `exec` was the first idea. Two times in one window can be equal, and ids cannot.

**Test.** `guest/tests/remains.c`, on Linux, on real chips and in `TestCrossings`. Both cases failed at 0b1bbdee.

**Cost.** None.
