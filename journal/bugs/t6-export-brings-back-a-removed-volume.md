# t6: an export brought back a removed volume

**How it showed.** A `volume remove` that ended with 0 just as an export began was undone.

**Found by** a model that tested export, upgrade, salvage and prune at 0b1bbdee.

**Cause.** The proxy's mount made any volume that was missing.

**Fix.** Its mounts fail for a missing volume. The header is written only with the first record, so the export can list the volumes again, also into a pipe.

**Test.** `TestAnExportBringsNoVolumeBack`, which removes the volume between the two steps.

**Cost.** None.
