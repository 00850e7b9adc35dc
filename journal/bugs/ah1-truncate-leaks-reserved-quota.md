# ah1: a truncation leaked reserved pages from a quota

**How it showed.** After `fallocate` of 9 MiB beyond its end, a write, `ftruncate` and `unlink`, a file still took 9 MiB of its volume. That came with the fix of [o5](o5-fallocate-passes-a-quota.md).

**Found by** a model that tested the fixes of the kernel at 6df93649.

**Cause.** An edit was charged the difference in weight across its `apply`, but a truncation drops its pages earlier, with the recall.

**Fix.** An inode keeps what it has been charged. Each edit settles against that, and its end gives all of it back.

**Test.** `TestLinksAndAttributesCountAgainstAQuota`, whose program failed before.

**Cost.** 8 bytes for each inode.
