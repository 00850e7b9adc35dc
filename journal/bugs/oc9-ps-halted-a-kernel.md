# oc9: `ps` halted a kernel while a guest ran a program of the host's

**Showed** A read of `/proc/PID/cmdline` of such a process panicked, and the kernel stayed halted through `down` and `up`. c3ad71be has it too.

**Found by** a model that tried the fixes of `rookery riscv64`.

**Cause** That process has no strings in memory, and the last byte of none was looked at.

**Fix** It shows the arguments that it was started with.

**Test** `TestEveryFileInProcOfAHostsProgramCanBeRead`, which reads the process's other files too.
