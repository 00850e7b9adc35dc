# n128: a copy of a host's folder voted beside the original

**How it showed.** Never on a chip. In a test of the hosts' agreement, a copy of one host of three is started beside the original. The original then reaches only the second host, and the copy only the third. Each pair made a different first decree,
so the hosts would have placed seats differently under one version. A machine that has been replaced, and was only cut off, does the same.

**Found by** a review, as a lead.

**Cause.** A process that started took over the votes of its host, on the ground that the earlier one had ended. Nothing made sure of that. One of the two stops after about 2 s, but only if it hears most of the others, and so not at all behind a cut.

**Fix.** A process claims its host's vote by a number that is greater than any before, and those that it recalls from note that (internal/members/claims.go). Every majority has one of them, and the proposer passes the claim on when it asks again, so the earlier process hears of it before
its grant counts. A decree records the claims, and only the processes that it names may vote on the next without recalling. No safety rests on the 2 s now.

The logs needed no change. Each process has a Raft id of its own, and a seat has one voter at a time. In a recovery the one that is behind is an old disk, and [its memo does not count](a7-majority-waits-for-one-instance.md#memos).
So two processes of one host are the one bad disk of the promises for as long as both run.

**Test.** `TestACopyOfAHostDoesNotVoteBesideIt` and `TestNoTwoDecreesTakeOnePlaceBesideACopy` in internal/members, and `spec/decrees -claims`. The race was not staged on real processes, and the simulator runs no two processes of one seat at once.

**Cost.** When a host starts, each other member writes its vote once more. Requests, votes and decrees have one more field. A host whose copy has been stopped must recall before it votes again, as after a restart.
