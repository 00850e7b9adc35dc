# qa8: a guest was killed while its host stood in for idle kernels

**Showed** A host of 300 MiB stood in for three kernels of 5 MiB each, and its own guest was killed at 252.

**Found by** a model that tested changes of hosts at c3ad71be.

**Cause** Each stand-in made the pool smaller, and a guest waited only if they held over a sixteenth of it.

**Fix** A fault changes no pool ([who-is-killed.md](../who-is-killed.md)).

**Test** `TestAFaultChangesNoPool`. It replaces the test of qa1, which waited for the pools to shrink.

**Cost** The queue counts a stand-in's computations against its own host's cores, so a host that stands in runs more at once. That was not timed.
