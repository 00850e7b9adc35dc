# bt3: an upgrade dropped the files of a job whose volume was removed

**How it showed.** An upgrade from 0.2.0 named the job with `ESTALE`, and ended with 3.

**Found by** a model that tested the operator's tools at 1ab65d8f.

**Cause.** The listing failed at the dead mount point.

**Fix.** `ListOwn` takes such a name for a mount point, and goes on.

**Test.** `TestAJobWhoseVolumesAreRemovedIsUpgraded`.

**Still open,** by reading: if the job has also moved that mount, and a later volume has taken the name, the job is named and the status is 3.
