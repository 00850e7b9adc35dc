# ag7: an import ran out of descriptors

**How it showed.** `image import` of 12,000 files failed under `ulimit -n 1024`. It came with the fix of z2, and no release had it.

**Found by** a model that tested the operator's tools.

**Cause.** Each of eight copiers could hold 128 files open while it synced them.

**Fix.** The others wait while one syncs.

**Test.** `TestAnImportOfManyFilesNeedsFewDescriptors`.

**Cost.** Reading no longer overlaps the syncs.
