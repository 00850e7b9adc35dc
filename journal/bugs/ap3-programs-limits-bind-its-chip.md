# ap3: a program's limits bound its chip

**How it showed.** Under `ulimit -Sf`, `rookery riscv64` ended with 125 and "its disk failed". 0b1bbdee has it too.

**Found by** a model that checked the promises at 6d5399bb.

**Cause.** The chip that the command started inherited the limit.

**Fix.** The command raises its soft limits on file size and CPU time once it has read them.

**Test.** `TestTheEmulatorDoesAsQemu`, "with no chip, and a limit on files".

**Cost.** None.

**Left.** A hard limit cannot be raised without a privilege, and gives the same error.
