# ak12: `rookery riscv64` dropped blocked and ignored signals

**How it showed.** A program that was started with SIGUSR1 blocked died of it. Under qemu-user it lives.

**Found by** its author, who had written it down as a limit.

**Cause.** The mask was not passed on, and package signal knows of only two ignored signals.

**Fix.** The command reads its thread's mask, and the actions that Go's runtime leaves alone.

**Test.** `TestTheEmulatorDoesAsQemu/inherited_signals`, whose script failed before.

**Cost.** None.

**Still open.** Before any code of the program runs, the runtime replaces the other actions, such as SIGPIPE's, and unblocks the signals that it needs. It keeps the old values only in private variables, so pure Go has no supported way to them. Pipes and sockets above descriptor 2 are not passed on either. test/open/ak12-emulator-loses-what-it-inherits shows both.
