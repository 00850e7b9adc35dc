# xa4: one large directory of a folder killed every job

**Showed** Opening one of 400,000 files in a directory, on a host of 1 GiB, killed the processes of all jobs, and of new ones for ten minutes.

**Found by** a model that tested one host at its limits at c3ad71be.

**Cause** The first use of a directory made an inode for each name, unasked, and the last 16 directories were never evicted.

**Fix** The names of a large directory stay dormant, and wake 128 at a time. A listing that has no room is passed over, and asked for again once the pool has lent that. Otherwise the call fails with `ENOMEM`.

**Test** `TestAWalkOfALargeTreeKillsNobody`, `TestAListingOutlastsSweeps`.

**Cost** See [the decision](../a-folders-cache-asks-first.md).
