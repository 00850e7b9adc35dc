# n24: a client waited ten seconds for each file while a host was frozen

**How it showed.** A client with `--connect` copied back 30 files that a job had moved. The host that it had first reached was frozen, and each file took 10 s.

**Found by** a tester of many hosts.

**Cause.** The hosts were asked in the same order each time. So they were by a kernel that lacked files.

**Fix.** A process asks last those to which its last call failed.

**Test.** `TestASilentHostIsNotAskedForEachFile`.

**Cost.** None.
