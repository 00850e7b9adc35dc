# m5: after a loss of power, a private directory was open to all
**Showed:** a directory that a job had made with mode 700 had 755 after a loss of power, and the folder's seal was gone.

**Cause:** directories were made with 755. Their modes and times, and the seal, were set after the last sync.

**Found by** the search for bugs at a93e484.

**Fix:** a directory is made with no more rights for others than it will have. Those whose mode or time is set are synced afterwards, and the top after the seal, as for b2.

**Test:** `TestACopyBackOutlastsALossOfPower`. **Cost:** the changed directories are synced once more.
