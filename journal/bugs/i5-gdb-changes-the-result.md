# i5: gdb's `print f(x)` and `signal` changed what the process did

**How it showed.** A blocked `read` returned its own first argument after gdb had called a function in its thread. `signal SIGUSR1` killed the process with SIGTRAP, and `signal 0` held nothing back. With a timer ticking, gdb stopped for a SIGTRAP in the timer's handler.

**Found by** the search for bugs at a93e484.

**Cause.** A halted thread showed the pc after its `ecall`, so registers that were put back did not make the call again. The stub dropped the number of a signal, and only faults could be withheld. A thread that waited for the home to hear of its halt went on to take another signal.

**Fix.** An interrupted thread shows the pc of its `ecall`, and stays interrupted unless that is changed, so a handler still makes it EINTR. Registers are read and written only once the thread has left its call; after two seconds they can be read but not written. Before a thread is resumed, `debug.SetSignal` drops the signal that it was reported for, and gives it gdb's. A fatal signal that was never reported halts it again. A thread takes no signal while it has one to show.

**Test.** `TestGDBDoesOnlyWhatItIsAsked`, in test: "a read outlasts a call of a function", "it gives and withholds signals" and "a thread stops where its breakpoint is".

**Cost.** One more round trip for each resumption. A sleep in whose thread a function was called starts again in full.
