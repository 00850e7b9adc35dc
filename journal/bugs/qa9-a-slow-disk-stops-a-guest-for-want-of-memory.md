# qa9: a slow disk made a guest wait for memory without end

**Showed** A host ailed, and others ran its kernels. A guest there waited for 200 MiB, though that host was up and empty.

**Found by** a model that tested changes of hosts at c3ad71be.

**Cause** The kernel had joined its stand-in's pool, which was full.

**Fix** It keeps its own pool, and the stand-in puts what does not fit on its disk ([who-is-killed.md](../who-is-killed.md)).

**Test** `TestAFaultChangesNoPool`.

**Cost** Those pages are slow until the kernel goes home.
