# b2: a staging folder came back after a loss of power
**Showed:** the folder's file system lost power just after the command had returned, and `.rookery-incoming-N` was there again, for good.

**Cause:** it was removed after the last sync of the job's folder.

**Found by** the audit of a93e484.

**Fix:** the top of each changed folder is synced last of all, before the chip is told to forget the job (`syncTops` in internal/client/copyback.go).

**Test:** `TestACopyBackOutlastsALossOfPower`, which needs root and a loop device. **Cost:** one sync for each folder that a job has changed.
