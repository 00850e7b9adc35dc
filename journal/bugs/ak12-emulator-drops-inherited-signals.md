# ak12: `rookery riscv64` dropped blocked and ignored signals

**How it showed.** A program that was started with SIGUSR1 blocked died of it. Under qemu-user it lives.

**Found by** its author, who had written it down as a limit.

**Cause.** The mask was not passed on, and package signal knows of only two ignored signals.

**Fix.** The command reads its thread's mask, and the actions that Go's runtime leaves alone.

**Test.** `TestTheEmulatorDoesAsQemu/inherited_signals`, whose script failed before.

**Cost.** None.

**Second fix.** Pipes, sockets and all else without a name above descriptor 2 were closed to the program, so `<(...)` and make's jobserver failed. The client now makes each read and write there, without waiting, and reports readiness.
A signal of job control that was blocked at the start is passed on. See `TestAnInheritedPipeIsTheHostsOwn` and `TestTheEmulatorDoesAsQemu/a_blocked_SIGTSTP`. Each call costs a round trip. All such descriptors look like pipes, so `send` and `splice` fail on them.

**Third fix.** Before any Go code runs, the runtime replaces the other actions, such as SIGPIPE's, and unblocks the signals that it needs. [An entry point of our own](../before-the-runtime.md) now notes them first.
See `TestWhatIsInherited`, and `TestTheEmulatorDoesAsQemu`, "all signals inherited" and "an ignored SIGPIPE".

**Failed attempt.** Naming the runtime's records with `go:linkname`. The linker refuses it: "invalid reference to runtime.fwdSig".
