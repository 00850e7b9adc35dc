# `strace -c` dies of SIGSEGV, which is strace's own fault

Debian 13's strace 6.13 has no name for call 258, `riscv_hwprobe`, and shows it as `syscall_0x102`. Dynamically linked programs of that image make the call as they start.
gdb in the guest shows the summary calling `strlen(NULL)`, with 258 as its index. For a static program that does not make the call, `strace -c` prints its table.

Nothing in that depends on the kernel, so nothing was changed. It has not been tried on Linux for RISC-V, and qemu-user has no `ptrace`.
