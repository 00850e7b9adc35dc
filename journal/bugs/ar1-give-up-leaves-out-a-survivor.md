# ar1: `give-up` went on without the disks of a host that survived

**How it showed.** A host was restarted while its disks were copied. `give-up` ended with 0 and an empty chip.

**Found by** a model that tested the operator's tools at 6d5399bb.

**Cause.** Package tar takes a stream that stops between members for a whole archive. And a copy that had failed was only mentioned.

**Fix.** The copy needs the archive's own end. `give-up` fails, and changes nothing, unless it has the disks of every host that goes into the new chip.

**Test.** `TestAGiveUpLeavesOutNoSurvivor`.

**Cost.** None.
