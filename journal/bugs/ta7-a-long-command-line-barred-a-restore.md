# ta7: a long command line made a sound archive fail its check

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** "job 808 differs", on a chip with fewer kernels.

**Cause** The check took the arguments from a listing, which cuts them shorter the more jobs a kernel has.

**Fix** A listing that is a beginning of the archive's arguments passes for those.

**Test** `TestOnlyAnAbridgedCommandPassesForTheWholeOne`.

**Cost** None.

**Still open** An archive has the arguments as the old chip listed them.
