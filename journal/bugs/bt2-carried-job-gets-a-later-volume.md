# bt2: a carried job got a later volume of the same name

**How it showed.** After a restore, `cp` from a job gave a file of a volume that the job never had.

**Found by** a model that tested the operator's tools at 1ab65d8f.

**Cause.** Volumes were matched by name alone.

**Fix.** The kernel asks the registrar which are still there, by number. An upgrade from 0.2.0 looks for `ESTALE` at each mount point.

**Test.** `TestACarriedJobGetsNoLaterVolume`.

**Still open,** by reading: an upgrade from 0.2.0 goes by name if the job has no file system of its own, or if the volume is mounted within a folder or another volume.
