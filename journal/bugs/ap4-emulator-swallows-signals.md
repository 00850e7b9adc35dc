# ap4: `rookery riscv64` swallowed signals

**How it showed.** `kill -XFSZ` did nothing, and `kill -SEGV` gave a dump of goroutines. 0b1bbdee has it too.

**Found by** a model that checked the promises at 6d5399bb.

**Cause.** They were not among those that the command passes on.

**Fix.** The signals of faults are now.

**Test.** `TestTheEmulatorDoesAsQemu`, "signals of faults".

**Cost.** None.

**Second fix.** Go's runtime keeps SIGPROF and SIGRTMIN for itself. Package signal does not tell who has sent a SIGPIPE, and each failed write of the command's raises one. So it is with [SIGIO and SIGXFSZ](as1-emulator-kills-its-program-with-sigio.md), SIGCHLD and SIGURG.
[A handler in assembly](../before-the-runtime.md) now passes on those that another process has sent. See `TestTheEmulatorDoesAsQemu`, "signals that the command raises too". It costs a pipe.
