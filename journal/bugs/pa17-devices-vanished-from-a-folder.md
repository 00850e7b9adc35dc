# pa17: a job did not see the device nodes in its folder

**Showed** `tar c` of a root file system lacked them, with status 0.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The server left them out of every listing.

**Fix** They are listed with their numbers, and can be moved and removed. An open is served by the chip, as for any other node, so it never reaches the host's device. That of a pseudo-terminal is refused, since the job owns the node and not the terminal. A job cannot widen a node's mode on the host.

**Test** `TestAJobSeesTheHostsNumbersAndDevices`.

**Cost** None.
