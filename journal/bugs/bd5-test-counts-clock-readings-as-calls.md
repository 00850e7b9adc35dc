# bd5: a test counted readings of a host's clock as calls for files

**How it showed.** On a crowded machine `TestASilentHostIsNotAskedForEachFile` took 11 s, and counted 47 calls where it allows 15.

**Found by** a model that ran its package while fixing aw2.

**Cause.** The test's. It counted all connections, and hosts make several a second by themselves. With a sleep of 0.4 s before each file it counted 38.

**Fix.** It now looks at the host's mark as silent, which a single call would clear.

**Test.** Itself. It fails if silent hosts are not put last.

**Cost.** None.
