# ya15: a host's program's lock excluded nobody

**How it showed.** Its `flock` of an inherited descriptor was granted while the host held the lock.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** The descriptor was a pipe.

**Fix.** It is the file, and the guest's description is the same one, so the lock lasts as on Linux. See [the decision](../descriptors-of-the-hosts-programs.md).

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "a lock that is held", "a lock that stays" and "the job's output".

**Cost.** The guest's last close of it waits for the command.

**Left.** A lock of a file that only the chip has is still that of a pipe.
