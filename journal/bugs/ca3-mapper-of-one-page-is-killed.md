# ca3: a process that maps one page of a shared file is killed as the largest

**How it showed.** Under `--memory 64m`, one process mapped a page of a memfd, and another filled its 40 MiB and took 30 more. The first was killed, and then the second. 0.2.0 has it too.

**Found by** a model that tried to break the fixes of by1 and bq1.

**Cause.** By reading: `sharedWeight` gives all of an object's frames to its first mapper. That suits the job's sum, but the victim is chosen by the same figure.

**Fix.** See [di3](di3-one-rule-for-a-jobs-memory.md).

**Test.** `TestSharedMemoryWeighsOnThoseWhoTouchIt`.

**Cost.** None.
