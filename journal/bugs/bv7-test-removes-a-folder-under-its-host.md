# bv7: a test removed the folder of a host that was still stopping

**How it showed.** `TestClientLeavesAFrozenRelay` failed once in its cleanup: "directory not empty".

**Found by** the project's tests, at 6f2e47e6.

**Cause.** By reading: the cleanup waited for the instances, but only cancelled the hosts, which run in the test's process.

**Fix.** It waits for them too.

**Test.** The tests of internal/replication/instance. The failure was not provoked again.

**Cost.** None.
