# n26: hosts that shared a store never made a lost image again

**How it showed.** The store was emptied. Jobs were refused, and after a restart each host waited for the image for ever, even for the bare one.

**Found by** a tester of many hosts.

**Cause.** Many hosts only fetched it from each other.

**Fix.** A host that cannot fetch it makes it again, as a lone one does: at its start, and when its store has lost files.

**Test.** `TestHostsThatShareAStoreOutliveIt`.

**Cost.** None.
