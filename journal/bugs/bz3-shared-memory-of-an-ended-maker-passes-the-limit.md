# bz3: read-only shared memory of an ended maker passes `--memory`

**How it showed.** A parent mapped shared tables, forked a filler and a reader onto other CPUs, and ended. They made the tables read-only, and held 100 MiB under `--memory 16m`, with status 0. 1ab65d8f and 0b1bbdee have it too.

**Found by** a model that tested the fix of bq3 at 65ffa30c.

**Cause, by reading.** It is the same gap as [bq3](bq3-read-only-shared-memory-passes-the-limit.md): such memory does not count. The fix that was tried there, and undone, missed this case. It counted an object only where the job maps it, and left out read copies. No process was left at the home, and all other pages were copies.

**Fix.** See [di3](di3-one-rule-for-a-jobs-memory.md).

**Test.** `TestNoMemoryEscapesALimit/kept_elsewhere`.
