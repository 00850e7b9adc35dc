# n50: the test of a client's resumption failed one run in four

**How it showed.** `TestAClientResumesWithNoGapAndNoRepeat` waited in vain for its job to have no client, on a crowded host. **Found by** a tester of the clients.

**Cause.** The test was wrong. Its tap is meant to look like the death of the client, but other instances call at the same socket, and were cut too. If that brought a take-over within the two seconds that
a closed socket is given, the new leader knew nothing of it, and gave the client the two minutes that a silent one has. That is as documented, and is all the patience that the test has.

**Fix.** The tap lets the instances' calls through. The client is cut at the same bytes, and all is checked as before.

**Cost.** The test no longer causes a take-over by chance. `TestStreamsAndStatusWhileHarried` has those.
