# k22: an instance that had been stopped for 45 s could run a damaged translation

**How it showed.** Linux keeps a writer of a leased file waiting for only 45 s. An instance that was stopped for longer ran on with the changed code until it had heard the signal, and what its guests did meanwhile could be committed.
**Found by** its author, by reading. The rest of this row was [a11](a11-translation-changes-under-a-kernel.md).

**Cause.** Only the handler of the signal looked at the leases, on a goroutine of its own.

**Fix.** Each time that guests have run, and before their messages, their hash or a panic can leave the kernel, it calls `jit.Vouch`. If the leases were last looked at over a second ago, that looks at them all, and ends the process if a file has changed. The instance is started again, and replays with a good translation.

**Test.** `TestNothingIsVouchedForOnceALeaseHasLapsed`, in internal/riscv/jit. It gives a lease up, in place of waiting for 45 s.

**Cost.** A reading of the clock for each slice, and a `fcntl` for each mapped file once a second while guests run.
