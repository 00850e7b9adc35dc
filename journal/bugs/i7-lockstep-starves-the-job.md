# i7: in lockstep, one process that made long calls stopped the rest of its job

**How it showed.** Beside a child that read /dev/zero in pieces of 16 MiB, a job of 2 s had done 1% after 120 s under `--report`.

**Found by** the search for bugs at a93e484.

**Cause.** A quantum counted only the thread's own instructions, of which the child executed about twenty for each call. So its round lasted for minutes.

**Fix.** The ticks that a kernel is charged for long work on a thread's behalf come out of that thread's quantum too. They are deterministic.

**Test.** `TestLongCallsCountInLockstep`, in internal/kernel.

**Cost.** None. The modelled time leaves the kernels' work out, as docs/reports.md defines it, and is not marked unsound for that.
