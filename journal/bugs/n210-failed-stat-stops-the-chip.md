# n210: a `stat` that failed for a moment stopped the chip for good

**How it showed.** The supervisor's `stat` failed with `EIO` for two seconds. It said that the state folder had been removed, killed every instance and ended. The chip stayed down until the next `up`. By the code, `rookery host` ends in the same way, and the supervisor of `rookery run` also removes the state, with the job's results.

**Found by** an independent tester, with calls that fail.

**Cause.** `isDescribed` took any failure to find both descriptions for their removal.

**Fix.** Only `ENOENT` and `ENOTDIR` show that they are gone.

**Test.** `TestAStateFolderThatCannotBeReadHasNotBeenRemoved` in internal/chip.

**Cost.** A chip whose folder cannot be reached any more is no longer ended by its supervisor. That includes a folder on NFS that another machine has removed, for as long as the answer is `ESTALE`.
