# k25: the hosts could agree on two different changes, if a clock stood still

**How it showed.** Never on a chip. The documents admitted that Paxos among the hosts rested on the rates of clocks. **Found by** a review of those limits, and then shown in a test: a host grants a slow proposer's request, loses its disk,
recalls from two others that have yet to hear of the request, and helps a second proposer to another decree. The first then counts the old grant. Hosts that differ in a decree place seats differently under one version.

**Cause.** A host that started waited 5 s for any round that had counted its earlier process, and a round ended after 4 s by its proposer's clock. That clock does not run while a machine is suspended, and a command on a laptop may be the proposer.

**Fix.** Each answer names its process, by a random number. A proposer that has a majority asks again, and counts only the processes that grant both times (`Proposer.gather`). So there was a moment at which all of them had granted it, and any
later process recalls it. The wait and the round's deadline are gone, from spec/decrees too: no safety rests on a clock now.

**Test.** `TestAGrantEndsWithItsProcess`, in internal/members, and `spec/decrees -variant asks-once`. The hosts of `TestNoTwoDecreesTakeOnePlace` no longer wait before they recall.

**Cost.** A decree takes four round trips, where it took two, and no more syncs. An answer has one more field.

Moving seats still has no aimed kills on real processes. spec/seats and `TestChaosWhileHostsChange` cover it, and no failure is known.
