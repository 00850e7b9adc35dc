# aw2: two hosts that came back to a well-filled chip were shut out

**How it showed.** Of seven hosts that bear two failures, two were removed, and the rest had no room for their seats. Both came back, and stayed `joining` (P14, P16).

**Found by** a model that tested the core at 8e51c2cd. It is what the fix of w3 had left.

**Cause.** A new host must take all the seats that are behind, and cannot take two of one kernel.

**Fix.** Then one plan adds two hosts (`Change.intakes`). It moves at most two seats of five, as other plans do.

**Rejected.** To take them in one after the other. A plan ends only when every seat that stays has caught up, and that rule is what lets the new disks begin empty.

**Test.** `TestTwoHostsAreTakenInTogetherForKernelsThatAreTwoShort`, in the simulator.

**Cost.** None. The first host to come back still waits for the second.
