# s19: `cp` turned a time in 2300 into one in 1715

**How it showed.** A file with the mtime 10413792000 had -8032952074 in the job.

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Cause.** `Time.UnixNano` wraps.

**Fix.** `Time.Sub`, which stops at the ends of its range, as a file system of Linux's does. The store's `putOpen` had the same call.

**Test.** `TestCopiesAtTheEdges`, which failed at 0b1bbdee.

**Cost.** None.
