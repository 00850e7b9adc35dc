# pa6: a signal to a group missed a host's program's children

**How it showed.** After Ctrl-C, `make` ran its recipe to the end.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** Nothing told the client that the signal was for a group.

**Fix.** The process notes which signals have come to its group, and those go to the program's.

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "a signal to its group".

**Cost.** Eight bytes for each process.
