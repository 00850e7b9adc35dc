# One host could take a chip from five seats to three

**How it showed.** By reading: the presiding host proposes that when it misses another, and the others agreed though they heard that one. It was not shown on real processes.

**Found by** a model that tested many hosts at 0b1bbdee.

**Cause.** An acceptor objected only to the loss of a host, and not to the narrowing that comes before it.

**Fix.** It objects to both, unless the host has been asked to leave.

**Test.** `TestNoSeatsAreGivenUpForAHostThatIsHeardAndWanted` in internal/replication/members.

**Cost.** Narrowing waits until a majority has missed the host.
