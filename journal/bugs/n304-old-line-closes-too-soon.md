# n304: a client closed its old line before the instance knew the new one, and lost its job

**How it showed.** With the fix of [n292](n292-new-line-passes-for-a-death.md) in, one of 21 runs of `rookery check --hosts` on crowded cores still ended a job with "the attachment has expired", 26 s in, after an `old-host` fault.
In those runs a leader was told 240 times that a living client was gone, and heard from it again within 2 s.

**Found by** an attack on that fix, with a build that logged each such report.

**Cause.** The client hung up its old line as soon as the new one was connected. But an instance knows whose a line is only from its first frame, so it often saw the hang-up first, and reported a death.
A leader that has just taken over believes that of any seat, and the client then had 2 s to reach it, by yet another new line. A late frame on the old line could also make that the client's line again.

**Fix.** An instance knows a client by the last line that it has accepted, and answers the first frame on that with an empty one. Only then does the client close the earlier ones. Under the same faults no living client is reported gone any more.

**Test.** `TestAClientHangsUpOnceItsNewLineIsKnown` and `TestAClientIsNotLostWithItsOldLine` in internal/instance.

**Cost.** One empty frame on each line from an instance to a client. Nothing changes between kernels. A client keeps a line for each change of hosts to an instance that is paused, until that wakes.

**Attack.** 24 clients lived through four changes of hosts, and were then killed. They and the hosts had about as many descriptors as before the fix, and each idle one was missed in about 2 s. It found nothing.
