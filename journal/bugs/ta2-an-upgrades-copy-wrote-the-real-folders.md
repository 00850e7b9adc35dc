# ta2: an upgrade's throw-away copy wrote into the real folders (also ya17)

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** On many hosts a folder got hundreds of records twice, and as many that the chip never wrote, with status 0. It took an interrupted upgrade (ta2), or a `cp` that began as the chip stopped (ya17).

**Cause** The fix of ch2. The copy lacks `folders/`, but a host of several has a second record in `/var/tmp`, under names that the copy has too.

**Fix** The upgrade sets `owner_serves` in the copy's description, so that has no folder server at all. A mark that only a new server knows was rejected: the copy is run by the old binary, and 0.4.0 would have gone on writing. It does know this field.
The state folder's path in the record's name was rejected for the same reason, and since a host may come back with another folder.

**Test** `TestAnUpgradesCopyWritesNoFolder`.

**Cost** Two small writes for each copy.

**Still open** A copy of the state folders that somebody starts by hand cannot be told from a chip that has been moved or put back, and serves its folders.
