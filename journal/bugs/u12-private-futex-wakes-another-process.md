# u12: a private futex woke another process

**How it showed.** In a shared mapping, FUTEX_WAKE_PRIVATE woke another process's private waiter, and not the caller's own.

**Found by** a model that tested the kernel and the core at 0b1bbdee.

**Cause.** The key went by the mapping alone.

**Fix.** A private key also has the address space and the address. Its sleepers stay at the page's home, on which the invariant against missed wakes counts. As on Linux, a shared wake no longer reaches a private waiter, in private memory either.

**Test.** Two cases of `guest/tests/wakes.c`, which failed at 0b1bbdee.

**Cost.** Keys are larger by 24 bytes.
