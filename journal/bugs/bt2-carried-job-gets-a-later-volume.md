# bt2: a carried job got a later volume of the same name

**How it showed.** After a restore, `cp` from a job gave a file of a volume that the job never had.

**Found by** a model that tested the operator's tools at 1ab65d8f.

**Cause.** Volumes were matched by name alone.

**Fix.** The kernel asks the registrar which are still there, by number. The kernels of 0.2.0 and 0.3.0 cannot, so an upgrade enters each job that has volumes, on its copy of the chip, and reads `/proc/self/mountinfo`.
A volume's device number is never used again, so a job had today's volume of a name only if it has that device mounted. The archive of 0.3.0 is written anew only if some job had not.
A job of 0.3.0 that cannot be entered is named, and `cp` finds none of its volumes.

**A first fix** looked for `ESTALE` at each mount point. It passed over jobs with no file system of their own, which are all those with `--dir`, and volumes within other mounts.
It was also forgotten that 0.3.0 has the bug in its own `export`, on which its upgrade relied.

**Not chosen.** To compare the time of a volume's top with the job's end: no archive has the latter, and clocks can be wrong.

**Left.** An archive that 0.3.0 itself has exported has only the names, so no later release can tell. It shows the later volume to `cp`, and loses nothing.

**Test.** `TestACarriedJobGetsNoLaterVolume`, `TestAJobWithNoFilesOfItsOwnGetsNoLaterVolumeInAnUpgrade` and `TestAJobThatTheThirdReleaseHasImportedGetsNoLaterVolume`.

**Cost.** Copies of three more messages and of the frame of 0.3.0 (`control/upgrade/third.go`), since a visitor waits for the servers of the job's folders until one has come and left.
