# ag4: a job's files at the former path of a mount were dropped

**How it showed.** With a volume at `build/cache`, after `mv build build.old`, a new `build/cache/f` was in no archive, and the status was 0.

**Found by** a model that tested the operator's tools at 6df93649.

**Cause.** The view had the paths that the job had asked for, and whatever was below those was taken to be covered.

**Fix.** The kernel follows `..` from each mount in the job's own file systems. A mount inside another goes with that, so no folder's server is asked. A kernel of 0.2.0 cannot do so: there the walk notes each directory with another device, and knows a volume by the device and inode of its top, and a folder by its device.

**Tests.** The jobs `linked`, `remade`, `folder`, `over-link` and `var` of `TestOddJobsGoThroughBackups` and `TestOddJobsGoThroughAnUpgrade`.

**Cost.** A few look-ups for each mount.
