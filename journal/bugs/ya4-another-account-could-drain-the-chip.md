# ya4: any account could stop all new jobs, with a lock of the state folder

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** Jobs waited for as long as another account held a read lock of a state folder of mode 755.

**Cause** The drain, a roll's turn and the start of a background server locked the folder itself.

**Fix** They lock bytes of `rookery.lock`, of mode 600, which stays when the chip is replaced. An upgrade also takes the old lock, for the clients of 0.4.0.
To make the folder 700 was rejected: it does nothing about a descriptor that was opened before, and the operator may keep other files there. `processes/` was rejected, since it moves with the chip.

**Test** `TestALockOfTheStateFolderHoldsNoJobUp`.

**Cost** The same calls for each job. In three rounds of 100 on a very busy host, `exec true` took 18, 22 and 26 ms before, and 20, 25 and 24 ms after. A `drain` of 0.4.0 does not hold up the clients of the upgraded chip.
