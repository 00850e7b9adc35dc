# h1: an atomic load from read-only memory killed the program

**How it showed.** `lr.d` of `.rodata`, or of a file mapped with `PROT_READ`, got SIGSEGV, and of a writable shared mapping moved the file's mtime. Go compiles `atomic.LoadUint64` to it.

**Found by** the search for bugs at a93e484.

**Cause.** LR always asked for its page as a store, so that its kernel owns the page before the pair begins.

**Fix.** It still does. But if that is refused, the core asks `Memory.OnlyLoads`, and LR is a load if the mapping allows no stores, would move a file's times, or is not on this kernel yet. That goes by the kernel's state and by no cache, so a replay agrees. An LR whose mapping loses the right to write while it waits for the page is tried again.

**Test.** The cases `load_reserved_*` of `TestCornersOfTheInstructionSet`, in internal/kernel.

**Cost.** A compare-and-swap on a clean page of a shared file, or the first through a mapping that its kernel lacks, takes two faults where it took one.
