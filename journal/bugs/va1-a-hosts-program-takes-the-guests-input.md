# va1: a host's program took input that it never read

**How it showed.** `while read x; do tool & done <list` did one item of 20. A pipe's bytes came out of order, and an inotify event was lost.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** A relay read ahead from every readable descriptor, and put the rest back only at the end.

**Fix.** A file is opened on the host and shared, a stream's bytes are only lent, and what can take nothing back is not passed on. See [the decision](../descriptors-of-the-hosts-programs.md).

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "a pipe that it does not read", "a pipe side by side" and "a file with no name".

**Cost.** In [the decision](../descriptors-of-the-hosts-programs.md).
