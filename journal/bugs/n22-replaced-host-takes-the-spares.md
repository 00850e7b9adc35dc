# n22: hosts that shared a store lost their second copies

**How it showed.** The host on which a job had been begun was replaced, and all were `up`. Then the store lost the job's files, and there was no other copy.

**Found by** a tester of many hosts.

**Cause.** Only that host had made spares, and stocking did not make them again.

**Fix.** A host whose store all the others share keeps spares of every folder, and is not `up` until it has them.

**Test.** `TestHostsThatShareAStoreOutliveIt`.

**Cost.** With one store, each host has a copy of the jobs' folders in its state, up to a quarter of that disk's room.
