# A test of memos did not always make the disk old

**How it showed.** `TestARestartedHostsMemosShowThatItsDisksAreOld` failed once: kernel 0 ran without the host that it was to wait for.

**Found by** a model that ran it beside a change of the logs.

**Cause.** The test's own. Its volume needed only kernel 1, so it could kill the hosts before kernel 0 had been recovered. The copy then lacked nothing of that kernel, and two seats rightly went on with it.

**Fix.** The test also runs a process on kernel 0 before the kill.

**Cost.** Up to two seconds of the test.
