# od1: a `--mount` waited for a blocked kernel

**Found by** a model that tested the fixes of what a job leaves running.

**How it showed.** While the home of its path was blocked, no job with a plain `--mount` started.

**Cause.** The fix of ya7 waited for the claim without limit.

**Fix.** After `LongPatience` the job starts without its claim, and says so. The claim is still made once the home is back. If the home knows a rival whose anchor does not answer in that time, the job is refused.
A refusal in both cases lost: it would stop every such job under `/home` for a fault that 0.4.0 rode out.

**Test.** `TestAMountDoesWithoutTheHomeOfItsPath`. `TestAJobStartsThoughTheHomeOfItsPathIsBlocked`, which is for `--dir`, had still hashed the whole path, and so missed the home. No test has the silent rival.

**Cost.** Such a job starts about eight seconds late, and its path may then name two folders. A mount point in the chip's `/tmp` still waits if one of its names needs the blocked kernel.
