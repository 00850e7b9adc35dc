# h8: two kinds of instruction that the chip has got SIGILL

**How it showed.** `fli.h` was illegal on a core with Zfa and Zvfh. A thread that did `cpop`, `clmul` and `cpop` died on a chip where no one core has both Zbb and Zbc.

**Found by** the search for bugs at a93e484.

**Cause.** `fli.h` shared an operation with those that need Zfh. And a thread had to find a core with all that it had ever used.

**Fix.** `fli.h` has an operation of its own, which needs Zfa with Zfh or Zvfh. If no core has the union, `sched.Require` keeps only what the thread's registers depend on, and the thread moves to and fro. The `prctl` for pointer masking goes the same way.

**Test.** The cases `zvfh_brings_the_constant_halves` and `no_one_core_need_have_all_that_a_thread_uses` of `TestCornersOfTheInstructionSet`, in internal/kernel.

**Cost.** None.
