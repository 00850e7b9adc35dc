# n115: a host whose store's disk hung stayed `up`, and its kernels stood still

**How it showed.** A host had its state on a sound disk, and its store on one that was frozen. The first of its kernels that wanted a new folder stopped, and nobody took it over.

**Found by** an independent tester.

**Cause.** The steward tried only the disk of the state, and heard of the store only when a write had returned an error.

**Fix.** It tries the store's disk too, once a second. A try that has taken 5 s counts as the host's time for a sync, so the host ails and gives up its kernels (`chip/pulse.go`). A store that is only slower than the state does not count.

**Test.** `TestAHostWhoseStoreHangsGivesUpItsKernels` in test, which needs root.

**Cost.** A sync of one folder a second. Where most hosts share a store that hangs, none ails: no other could do better.
