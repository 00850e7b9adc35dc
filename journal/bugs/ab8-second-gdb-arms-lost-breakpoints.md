# ab8: a second gdb armed a lost gdb's breakpoints

**How it showed.** gdb was killed with a breakpoint set. A second one set another and detached, and the program later died of SIGTRAP at the first.

**Found by** a model that tested clients and connectors at 0b1bbdee.

**Cause.** The kernel steps over a lost debugger's breakpoints by a list, and the new stub replaced that with its own.

**Fix.** A stub asks for the list as it attaches, and writes the originals back.

**Test.** `TestASecondGDBMeetsNoBreakpointOfALostOne`, which ended with 133 at 0b1bbdee.

**Cost.** One more request when gdb attaches.
