# bw1: a restored job's results were dropped, though the folder lacked them

**Found by** a model that tested the fix of bf4 at 23eeaeaa. No release had it.

**Showed** A chip was exported while a job's changes waited, and the job was then collected. The user removed its result, and restored the archive to get it back. `attach` made nothing, ended with 0 and collected the job.

**Cause** The fix of [bf4](bf4-restored-job-is-collected-twice.md) passed over the changes that a record showed as made in that directory. It guessed that what was made is still there.

**Fix** That change is undone, record and all.

**Rejected, by reading** To pass over only if the folder agrees: names and lengths do not show whose the bytes are. To refuse with 125: bf4's file says what that needs.

**Test** None, since none of the code stays. The script that showed it passes.

**Cost** bf4 is wholly open again.
