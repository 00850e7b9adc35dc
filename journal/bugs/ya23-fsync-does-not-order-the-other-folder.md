# ya23: `fsync` ordered only the folder of its file

**How it showed.** After `fsync` of a log had returned, the host read an empty file that the job had written before it in another folder.

**Found by** a model that tested live folders at c3ad71be.

**Cause.** As in sa2.

**Fix.** `fsync`, `syncfs` and a write with `O_SYNC` first make the changes to the job's other folders visible.

**Test.** `TestALockAndAnFsyncOrderTheJobsOtherFolder`.

**Cost.** A round trip to the host, if another folder has changes that are on their way.
