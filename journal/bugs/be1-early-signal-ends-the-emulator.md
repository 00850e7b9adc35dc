# be1: a harmless signal ended `rookery riscv64` before its program began

**How it showed.** With a blocked SIGUSR1 or SIGWINCH pending, the command could end with 138 or 156 and run nothing. So could a terminal that was resized while it waited for the chip.

**Found by** a model that mended ap4, by reading.

**Cause.** Any signal ended the wait for the chip. Most of those that came earlier still were dropped by Go's runtime.

**Fix.** The command collects signals from its start. One that the program would survive is passed on once the job has been asked for.

**Test.** `TestOnlyASignalThatWouldKillTheJobEndsTheWaitForItsChip`, and `TestTheEmulatorDoesAsQemu`, "a signal before the program begins".

**Cost.** None.
