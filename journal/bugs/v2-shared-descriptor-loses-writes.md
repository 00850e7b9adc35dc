# v2: programs that shared an inherited descriptor overwrote each other

**Found by** a model that tested clients and connectors at 0b1bbdee.

**How it showed.** Eight `rookery riscv64` commands wrote a line each to `3>results`, synced it and exited with 0. One line was left. The locks of such a descriptor were not inherited either.

**Cause.** The kernel opened the path anew at the offset of the start, and the client set the host's offset in the end.

**Fix.** Reads and writes at the offset, seeks, `fsync` and the description's locks are calls that the client makes on the descriptor itself (`fs/inherited.go`, `job/inherited.go`). The rest still goes through the folder, so `mmap` and `fexecve` work. A stdin that is a file had the same fault, and goes the same way. See [one-file-two-roads.md](../one-file-two-roads.md).

**Test.** `TestAnInheritedDescriptorIsTheHostsOwn`, against qemu-user.

**Cost.** A round trip for each such call. The figures are in [one-file-two-roads.md](../one-file-two-roads.md).

**A wrong first version.** Only the first 256 KiB of a longer read or write moved the host's offset, since later chunks go by position, and `sendfile` began at the kernel's old copy of the offset. An output that is also stdin had the first of those faults before.

**Left.** A read that ends in `EFAULT` does not give back what it took. A directory's descriptor is still opened anew.
