# nb4: the kept output of many detached jobs had no bound

**How it showed.** 1,500 detached jobs that each printed 2.5 MiB took a chip of 400 MiB to 2 GB.

**Found by** a model that tested the queue and views before 0.5.0.

**Cause.** Each job could keep what a client may be owed, however much the others had.

**Fix.** Once a kernel's transcripts have 32 such windows beyond its room, a job with no client keeps 16 KiB, and one with a client has the least window. A floor of 0 was the other option: then a job that prints one line would block for other people's output.

**Test.** `TestManyDetachedJobsKeepLittleOutputEach`. In the reproducer the instances settle at 255 MiB. Their three peaks, at different times, still add up to 949 MiB; that was not traced.

**Cost.** On such a kernel a detached job blocks sooner.
