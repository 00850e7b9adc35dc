# bw2: changes that no chip had made were passed over

**Found by** a model that tested the fix of bf4 at 23eeaeaa. No release had it.

**Showed** The state folder of a chip with a running job was copied. The job appended one line while its folder was out of reach, and the chip was exported. The chip was put back to the copy, where the job appended another line and was collected. On a chip from the archive, `attach` ended with 0, and the first line was nowhere.

**Cause** The record that the fix of [bf4](bf4-restored-job-is-collected-twice.md) kept had only the numbers of changes, and the two histories gave the same numbers to different ones.

**Fix** That change is undone, as for [bw1](bw1-restore-drops-a-jobs-only-results.md).

**Rejected, by reading** To pass over only changes that match a digest in the record. That leaves bw1.

**Test** None, since none of the code stays. The script that showed it passes.

**Cost** bf4 is wholly open again.
