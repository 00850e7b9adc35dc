# n45: `down` left a host running whose disk could not be written

**How it showed.** One host's disk had become read-only. `down` gave 0, and that `rookery host` ran on.

**Found by** a tester of many hosts.

**Cause.** A host learned of `down` only from a mark on its disk.

**Fix.** If the mark cannot be made, the host remembers it. A command in its own folder then tells it by an errand.

**Test.** `TestDownEndsHostsWhoseDisksCannotBeWritten`.

**Cost.** None.
