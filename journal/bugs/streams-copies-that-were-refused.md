# `cp` failed under a low limit on descriptors, and beside 256 results

**How it showed.** `cp` of a tree failed under `ulimit -n 32`. From a finished job it was refused while that kernel held 256 results.

**Found by** models that tested clients and connectors.

**Cause.** It kept 64 files open for one sync. It runs a job, which the bound on results applied to.

**Fix.** `cp` and an import keep at most an eighth of the limit open. A copy leaves no result, and is exempt.

**Test.** `TestACopyOfATreeNeedsFewDescriptors` and `TestACopyNeedsNoRoomForResults`.

**Cost.** More syncs under a limit below 512.
