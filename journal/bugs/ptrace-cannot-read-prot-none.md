# A tracer cannot read a page that is `PROT_NONE`

It was the one difference from Linux in 16 cases of `ptrace`, seccomp and `openat2` across kernels. `PTRACE_PEEKDATA` gives `EIO`, where Linux forces the access.

**Still open.** The reproducer is test/open/ptrace-cannot-read-prot-none.
