# ap5: `rookery riscv64` dropped its user's groups

**How it showed.** `getgroups` was empty, and a `chgrp` to one of them was refused. 0b1bbdee has it too.

**Found by** a model that checked the promises at 6d5399bb.

**Cause.** Only the user and its first group were sent.

**Fix.** The others are sent too.

**Test.** `TestTheEmulatorDoesAsQemu`, "groups".

**Cost.** None.
