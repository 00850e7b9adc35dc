# u11: a robust mutex lost its wake

**How it showed.** The owner and the first waiter were killed together, and the second waiter slept for ever.

**Found by** a model that tested the kernel and the core at 0b1bbdee.

**Cause.** A dying thread passed its wake on only if the whole word was 0. The owner's death had left two flags in it.

**Fix.** Only the owner's bits count, as in Linux.

**Test.** `guest/tests/wakes.c`, which sets that state up with no race, and failed at 0b1bbdee.

**Cost.** None.
