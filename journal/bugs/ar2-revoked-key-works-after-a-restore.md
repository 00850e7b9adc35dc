# ar2: a revoked key ran jobs after a restore

**How it showed.** One host had a new store, and another was still away. The key worked through the first.

**Found by** a model that tested the operator's tools at 6d5399bb.

**Cause.** Hosts that have the record tell the kernels only when every instance is up.

**Fix.** A host asks the others for their records before it admits a key.

**A failed attempt (at1).** At first it asked as soon as the key came. A key that came before the other hosts had started was then admitted with the first kernel. So it asks after a kernel has answered.

**Test.** `TestAHostRefusesAKeyThatOnlyAnotherHasRecorded`.

**Cost.** A user's first command in 30 s greets every host, and waits a second for one that is silent.
