# oc8: a guest's writes went to the file that had taken its file's name

**How it showed.** The host rotated a log. Once the guest had run any program of the host's, its writes overwrote the new log.

**Found by** a model that tested the fixes of `rookery riscv64` that followed c3ad71be.

**Cause.** va1's fix had the client open the path that the chip last knew, and check only the type.

**Fix.** The gateway gives the host's device and inode number. The client opens the name with `O_PATH`, compares those, and only then opens the file. One that is not there is relayed.

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "a file whose name is taken".

**Cost.** A message to the gateway and a second `open` for each file that is shared.
