# g11: a process that took a signal while it waited for memory could not be killed

**How it showed.** A process with a timer of 1 ms used up the chip's memory. The chip said that it had killed it, and it never ended.

**Found by** the search for bugs at a93e484.

**Cause.** A task is interrupted only once in a trap. The first signal used that up, the thread went back to waiting for memory in the same trap, and the kill did not wake it.

**Fix.** `Thread.poke` wakes a thread that is on its way back from a call or a fault, whether it was interrupted before or not. That covers all the waits of `trap.leave`.
A call is still woken only once: one that waits for room asks the pool anew each time, and a stream of signals would keep it from its answer.

**Test.** `TestAFullChipGoesOn/signalled_0` (internal/kernel).

**Cost.** None.
