# nc2: an upgrade took the instances off their own disks

**Found by** a model that tested the operator's tools before 0.5.0.

**Showed** All copies were on one disk, and after a restart the old disks covered the new chip.

**Cause** The check for mount points looked only at the top of the state folder, and at no link. `give-up` had none.

**Fix** Both refuse, before anything is changed, a part of the chip or an instance that is a mount point or leads to another disk. To stage each instance on its own disk was not tried.

**Test** `TestInstancesAreNotTakenOffTheirDisks`.

**Cost** Such a chip must be moved by hand.

**Still open** `give-up` checks only the host on which it is run.
