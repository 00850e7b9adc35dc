# `give-up` lost a file that only a survivor's store had

**How it showed.** A host went out of reach after its disks had been copied, and before a file of its store was fetched. The file was named as lost, and the chip was given up.

**Found by** a model that fixed ar1.

**Cause.** The salvage asked each host once, and took any failure for the file's loss.

**Fix.** It asks again, and notes the hosts that do not even answer a greeting. `salvage` names those, with status 1, and `give-up` stops if one is a survivor. A host that greets, but fails three times to send the file, cannot read it, and that bars no give-up.

**A failed attempt.** The test first stopped the host when the file was first opened. That came too early, since the new hosts fetch it by themselves.

**Tests.** `TestAGiveUpLeavesOutNoSurvivorsStore`.

**Cost.** A few more calls for a file that cannot be fetched.
