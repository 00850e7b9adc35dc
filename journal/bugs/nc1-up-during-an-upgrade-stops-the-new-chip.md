# nc1: an old `up` during an upgrade left the new chip down

**Found by** a model that tested the operator's tools before 0.5.0.

**Showed** The upgrade ended with 125: "instance 0 cannot stay up".

**Cause** The old command waited for the upgrade's lock, and then went on by path, in the new chip's folder.

**Fix** This release looks at the folder again once it has the lock. Earlier ones cannot be changed, so they are kept from waiting: the upgrade holds the supervisor's lock as an OFD lock, which names no process, and they take the chip to run elsewhere.
To hold the locks until the new chip is up would not do, since the old `up` then fails to reach it, and takes it down.

**Test** `TestAnOldUpFailsDuringAnUpgrade`.

**Cost** The old command's message speaks of another container.

**Still open** An old `up` that has passed that check just before the lock is taken still waits.
