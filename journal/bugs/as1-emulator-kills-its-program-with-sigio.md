# as1: `rookery riscv64` killed its program with a SIGIO of its own

**How it showed.** Programs that appended to one log, with no `ROOKERY_STATE`, died of SIGIO. No release had it.

**Found by** a model that tested the fixes of the streams.

**Cause.** The fix of ap4 passed SIGIO on. The command also serves the folder, and gets that signal when one of its leases is broken.

**Fix.** SIGIO is not passed on, nor is SIGXFSZ, which the command's own writes can raise.

**Test.** `TestTheEmulatorDoesAsQemu`, "with no chip, and one log".

**Cost.** That part of ap4 is open again.
