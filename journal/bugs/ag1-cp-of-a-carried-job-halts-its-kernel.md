# ag1: `cp` of a carried job halted its kernel

**How it showed.** Every `cp` from a job that had come through an archive ended in a nil dereference in its kernel. No release had it.

**Found by** the project's tests, and by a model that tested the operator's tools, once the fixes of ab5 and t2 had been merged.

**Cause.** One fix looked the outer job up a second time, among the running jobs only. The other let that job be a carried one.

**Fix.** `enter` looks it up once, and decides HOME too.

**Test.** `TestAnArchiveWithJobViewsOpens` and `TestEverythingGoesThroughBackups`, which failed.

**Cost.** None.
