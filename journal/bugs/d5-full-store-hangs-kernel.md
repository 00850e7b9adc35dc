# d5: a host whose store was full stopped its kernels for good

**How it showed.** A job whose folder did not fit in one host's store never ended on that host's kernel. The host stayed `up`.

**Found by** the search for bugs at a93e484.

**Cause.** The host's own ENOSPC was taken for a failure of the sender, and tried again for ever, with the Disk's lock held.

**Fix.** `store.ErrCannotKeep` tells the two apart. A Disk then holds that file in memory, and does not hold its lock while it fetches. A host whose store cannot take the folders ails, and is not shown as up.

**Test.** `TestAFileThatTheStoreCannotKeepIsHeldInMemory`, `TestAFetchHoldsUpNoOtherFile`.

**Cost.** Such a file takes the instance's memory until it ends.
