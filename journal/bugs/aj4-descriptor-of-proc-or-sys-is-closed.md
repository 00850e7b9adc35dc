# aj4: an inherited descriptor of `/proc` was closed

**How it showed.** `rookery riscv64 prog 3</proc/meminfo` gave EBADF. It came with the fix of v2, and no release had it.

**Found by** a model that tested the fixes of af1 to af12.

**Cause.** It is a regular file on the host and none on the chip, so it was dropped.

**Fix.** The job gets the chip's file, as at 0b1bbdee.

**Test.** `TestAnInheritedDescriptorIsTheHostsOwn`, "a file of /proc".

**Cost.** None.
