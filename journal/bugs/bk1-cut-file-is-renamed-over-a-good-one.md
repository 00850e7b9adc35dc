# bk1: after another job's append, a cut file was renamed over a good one

**Found by** a model that tested the fixes of aw4 and aw5 on full disks. The rename came with aw5's fix. 0.2.0 has the wrong `fsync` too.

**Showed** A job filled the disk with `draft`. Another appended a line, and was collected. The first job's `fsync` and its rename over `good` then succeeded, and the host's `good` was the cut file.

**Cause** The gateway remembered only the last job whose change of a file was refused. Once that had gone, it had the first job's changes tried on the host again.

**Fix** It remembers them all. The `fsync` of each fails, and the diversion ends only when all have gone, or when a job that is not among them empties the file.

**Test** `TestACutFileReplacesNoGoodOneAfterAnotherJobsAppend`.

**Cost** A diversion lasts until the last of those jobs is collected.
