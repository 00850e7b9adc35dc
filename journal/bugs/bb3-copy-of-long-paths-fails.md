# bb3: `cp` out of a tree with long paths failed

**How it showed.** With paths of 35 KB it ended with "file name too long".

**Found by** a model that mended backups of such trees.

**Cause.** It made each file a step at a time, but synced the directories by their whole paths.

**Fix.** It opens those a step at a time too.

**Test.** `TestACopyOutHasPathsOfAnyLength`.

**Cost.** None. A copy of such a tree into a job is still refused, before anything is made.
