# v1: `cp` cut a file that the job had just replaced

**How it showed.** A job saved a file by write and `rename`. 6 of 150 copies were the new version cut to the old one's length, with status 0.

**Found by** a model that tested clients at 0b1bbdee.

**Cause.** Size, mode and time came from a listing, and the bytes from a later `open`.

**Fix.** All that is said of a file with bytes comes from the descriptor that is read (`readFiles`). Files are opened 128 at a time, so that costs one round trip for each 128. `export` shares the code.
The same mistake was in a copy into a job, which also read a growing file to its end, and in a copy to a FIFO. Two leads are mended with it: a tree is listed before it is copied, so `cp . JOB:sub/copy` does not copy its own copy; and a draft on the host is synced before it takes a name.

**Test.** `TestACopyOfAFileThatIsBeingReplacedIsOneVersion`, `TestCopiesAtTheEdges` and `TestACopyThatTheDiskRefusesReplacesNothing`. Each failed at 0b1bbdee.

**Cost.** `cp` to the host waits for the disk, 64 files at a time.
