# oc7: `timeout` missed the children of a host's program

**How it showed.** `timeout 1 make` let the recipe run on.

**Found by** a model that tested the fixes of `rookery riscv64` that followed c3ad71be.

**Cause.** Its first signal ended the program, and nothing then led from the job's group to the host's.

**Fix.** The client keeps a group that still has members, and a `kill` of the job's group is passed on to it. A zombie in it keeps its number from being reused.

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "a signal after its end" and "timeout".

**Cost.** A process start for each program that leaves a child, and a message for each `kill` of a group under `rookery riscv64`.

**Left.** Only the last 256 such groups are kept. `kill` gives `ESRCH` if the group has no guest left, and a signal that comes just as the program ends can arrive twice.
