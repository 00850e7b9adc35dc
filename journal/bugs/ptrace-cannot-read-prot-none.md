# A tracer cannot read a page that is `PROT_NONE`

It was the one difference from Linux in 16 cases of `ptrace`, seccomp and `openat2` across kernels. `PTRACE_PEEKDATA` gives `EIO`, where Linux forces the access.

**Fix.** A tracer's read is a kind of access of its own, which passes the protection and no other check. Opening the page for the read, as for a write, would have let other threads use it meanwhile.
`process_vm_readv` had the opposite fault: it read a page that has only `PROT_WRITE`.

**Test.** `forbidden_pages_are_read_and_written` (guest/tests/ptrace.c).
