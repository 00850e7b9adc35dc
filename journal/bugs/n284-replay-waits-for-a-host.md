# n284: `replay` waited without bound for a host that was away

**How it showed.** A halted kernel had read a file that this host's store had lost since, and the other hosts were stopped. `replay` waited for that file for ever.

**Found by** a tester of the operator's tools.

**Cause.** It read files as a running kernel does, which has no way to do without one.

**Fix.** It asks each host once. If one that may have the file does not answer, it names the file and the host, and ends with 125. It gives no verdict on that kernel.

**Test.** `TestReplayDoesNotWaitForAHostThatIsAway` in test.

**Cost.** A replay that would have outwaited a short absence must be run again.

An independent attack found that a replay on one host ends as it should, with the file and with no copy of it. By the code, one still waits for a host that answers the first call for a file and is gone before the next.
