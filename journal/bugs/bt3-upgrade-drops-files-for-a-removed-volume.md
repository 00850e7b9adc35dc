# bt3: an upgrade dropped the files of a job whose volume was removed

**How it showed.** An upgrade from 0.2.0 named the job with `ESTALE`, and ended with 3.

**Found by** a model that tested the operator's tools at 1ab65d8f.

**Cause.** The listing failed at the dead mount point.

**Fix.** `ListOwn` takes such a name for a mount point, and goes on.

That left a job which had also moved the mount: it was refused with 3, or lost in silence what it had since made at the mount's first path.
Now the removed volumes are known by their devices ([bt2](bt2-carried-job-gets-a-later-volume.md)), and leave the view with all that was mounted in them. So it no longer matters which dead mount point was whose.

**Test.** `TestAJobWhoseVolumesAreRemovedIsUpgraded` and `TestAJobThatHasMovedItsRemovedVolumesIsCarried`.
