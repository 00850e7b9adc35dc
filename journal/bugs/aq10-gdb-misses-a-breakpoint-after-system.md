# aq10: gdb missed a breakpoint just after `system()`

**How it showed.** In 2 to 25% of runs the program ran to its end, and gdb aborted.

**Found by** a model that tested the clients at 6d5399bb.

**Cause.** The end of a vfork is told even if the parent is halted. It crossed gdb's resume, so the process ran while gdb, which takes its breakpoints out during a vfork, was told that it had halted. A fork or exec of a second thread could do the same.

**Fix.** Those events are numbered, and a resume names the last that was heard. It does nothing if another is on its way.

**Test.** `TestAResumeDoesNotUndoAHaltThatItCrosses`.

**Cost.** None.
