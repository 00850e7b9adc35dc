# bq3: read-only shared anonymous memory passes `--memory`

**How it showed.** A job that filled tables in `MAP_SHARED | MAP_ANONYMOUS`, and made each read-only, held 300 MiB under `--memory 16m`.

**Found by** a model that tested the core at 1ab65d8f.

**Cause.** Each shared mapping that could not be written was taken for a file's, and left out.

**Tried and undone.** Memory that ends with its mappings counted, whatever its protection. That alone would have counted a table again on each kernel that reads it, so the read copies of a read-only mapping were left out, as in the attempt at [bq2](bq2-readers-thrash-under-a-memory-limit.md).
A table with a writer on one kernel and a read-only reader at its home still counted twice, and a job that used to live was killed: [bz2](bz2-read-only-consumer-counts-twice.md).
Nor did it close the gap: [bz3](bz3-shared-memory-of-an-ended-maker-passes-the-limit.md) is the same one, for a table whose maker has ended.

**Fix.** See [di3](di3-one-rule-for-a-jobs-memory.md).

**Test.** `TestNoMemoryEscapesALimit/read_only`.
