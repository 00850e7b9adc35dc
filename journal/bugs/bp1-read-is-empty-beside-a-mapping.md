# bp1: a read of a small mapped file gave 0 bytes beside a busy host

**How it showed.** The host replaced a file of 64 KiB every 15 ms, and one job mapped it. About 2% of other jobs' reads gave 0, with status 0 and no fault. 0b1bbdee was right.

**Found by** a model that tested the fix of bm2.

**Cause.** The fix of ai7 gives no grant of a restless file. The home still left out the bytes of a read of a small one, since it expected them to go with the grant.

**Fix.** The home leaves them out only where it gives a grant.

**Wrong guess.** That `mmap` gave an unfetched file an empty object.

**Test.** `TestNoReadOfAMappedFileIsShortBesideABusyHost`.

**Cost.** None.
