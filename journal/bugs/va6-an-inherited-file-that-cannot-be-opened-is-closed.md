# va6: an inherited file was closed if the user could not open it

**How it showed.** With `3<in` opened before the rights were dropped, or `3>/dev/shm/x`, the guest got `EBADF`.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** The chip opened the path again, and dropped the error.

**Fix.** It then treats the file as one with no name, whose calls are all made on the host's description. So it does for any under `/dev`, `/proc` and `/sys`.

**Test.** `TestAnInheritedFileNeedsNoRightToOpenIt`, and the script, which runs as another user.

**Cost.** None.

**Left.** Such a file cannot be mapped.
