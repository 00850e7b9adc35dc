# An export that died left its draft

**How it showed.** After SIGHUP or SIGKILL a hidden `.FILE.N` stayed, as large as what had been written. No later export removed it.

**Found by** a model that tested the operator's tools at 6d5399bb.

**Cause.** Only SIGINT and SIGTERM were caught.

**Fix.** `export`, `upgrade`, `up --from`, `salvage` and `give-up` take SIGHUP as they do those, unless it is ignored. A draft is locked while it is written, and the next export to that path removes one that is not. It has a name of its own, since `.FILE.1` may be a user's.

**Tests.** `TestAnExportThatDiesLeavesNoDraftForLong`.

**Cost.** An empty draft stays, since its writer may be about to lock it.
