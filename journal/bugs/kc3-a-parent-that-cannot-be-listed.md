# kc3: a parent folder that could not be listed failed `up`, `export` and `salvage`

**How it showed.** As an ordinary user, `up --state /scratch/ann` ended with 125 where `/scratch` had mode 711. So did an export into a drop box.

**Found by** a model that tested the operator's tools at 34875b96.

**Cause.** To sync a new name, its directory was opened for reading.

**Fix.** `hostfile.SyncName` syncs the whole file system where it may not do that.

**Test.** `TestANameIsSyncedInADirectoryThatCannotBeListed`.

**Cost.** Only in such folders, a wait for all of that disk's writes.
