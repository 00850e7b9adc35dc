# n17: a guest filled the disk through the translation cache

**How it showed.** With store and state on one disk that had 200 MB free, a job ran 14 different programs. The logs then found no room, and the chip stopped.

**Found by** a tester of the core.

**Cause.** The cache was bounded only by a fixed 4 GiB.

**Fix.** It takes at most a quarter of the room that its disk would have without it, and then takes no more. A first try removed the oldest files instead. The disk filled all the same, since they were still mapped.

**Test.** `TestTheCacheLeavesMostOfItsDisk`.

**Cost.** Once the cache has its quarter, each instance translates new programs for itself, in its own memory, until `image prune` or another build empties it. That begins with less than 16 GiB free, and was not timed.
