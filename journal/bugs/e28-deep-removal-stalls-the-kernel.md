# e28: one rename or removal of a deep directory stopped its kernel for minutes
**Showed:** after `mv d e` on a chain of 15,000 directories, the job's kernel ran nothing else for three minutes.

**Cause:** the survey listed every node of a removed tree in one step, and `Tree.Path` copied each path once for each level.

**Found by** the search for bugs at a93e484.

**Fix:** a removed tree is one change, which is what `message.Change` always meant. `Tree.Path` joins its names once.

**Test:** `TestARemovedTreeIsOneChange`. The chaos test's `applySurvey` now removes all below a removed path, as the client does. **Cost:** none.
