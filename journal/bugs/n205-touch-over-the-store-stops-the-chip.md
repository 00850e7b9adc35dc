# n205: `touch` over the store's files stopped a chip for minutes

**How it showed.** Four kernels had each read 2,500 files. After `find objects -exec touch {} +`, as is done to keep a cleaner of caches away, a job that takes 6 s took 84. It came with [n176](n176-used-file-is-damaged-in-place.md).

**Found by** an independent tester.

**Cause.** `touch` opens for writing and does not wait, so it breaks all leases at once. For each file in turn an instance synced a copy and read the list of all its mappings, and its kernels waited for the last.

**Fix.** Up to 256 files share one sync and one reading of that list. The same job takes 7 s.

**Test.** `TestLeasesThatBreakTogetherAreYieldedTogether` in internal/image/store.

**Cost.** Up to 256 more descriptors for a moment, and never more than there are leases. Kernels still wait while the files are copied and checked.
