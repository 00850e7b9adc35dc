# za9: the umask was dropped where `unshare` is refused

**How it showed.** After `umask(077)` a host's program made a file of mode 644.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** The failure was passed over.

**Fix.** The program is then started by way of this binary, which sets it. So it is under a limit on the size of files, which the relay used to enforce.

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "a umask in a container" and "a limit on files".

**Cost.** Some milliseconds for such a start.
