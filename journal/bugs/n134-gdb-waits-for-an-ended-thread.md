# n134: gdb hung if the one thread that it had resumed ended
**How it showed.** After `set scheduler-locking on` and `continue` in a thread that went on to exit, gdb waited for ever. On Linux it says "No unwaited-for children left".

**Found by** an independent tester.

**Cause.** The other threads stayed held, and nobody told the debugger that none was running.

**Fix.** When that thread ends, or is gone already when it is resumed, the process halts with no signal, and the stub sends gdb's `N`.

**Test.** `TestGDBDoesOnlyWhatItIsAsked`, "the one thread that it has resumed ends". **Cost.** None: a `Halted` with signal 0 is new, in the same format.

**Not changed.** If the thread ends as gdb 13 steps it past a breakpoint on the `exit` call itself, gdb says the same, but sends nothing for the next `continue`. It hangs so on Linux too, with `set displaced-stepping off`.
