# n194: `salvage --connect` calls files lost that are whole on every disk

**How it showed.** On three hosts with no bad disk, a job had written a file from each of 8 kernels. `salvage --state` gave all 8. `salvage --connect` gave one, and said that
7 kernels had diverged. `up --connect --host-memory` panicked.

**Found by** an independent tester of the operator's tools.

**Cause.** A machine that is no host did not take the hosts' memory from the greeting. So it replayed the kernels with other pools and shares than they had run with. `replay` makes its kernels in the same way.

**Fix.** It takes that too. All else that `kernelConfig` uses was in the greeting already.

**Test.** `TestSalvageFromOutside`.

**Cost.** None.
