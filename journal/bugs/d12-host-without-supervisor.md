# d12: a host or a chip could be left with no supervisor

**How it showed.** A host that was restarted at once ran no instances. On a chip from `up`, nothing replaced a supervisor that had been killed.

**Found by** the search for bugs at a93e484.

**Cause.** The new supervisor found the old one's lock, and ended as if all were well. Only `up` and `fault restart` started one.

**Fix.** A host's supervisor waits for the lock, and one that fails is started again. On a chip with no owner, an instance starts a supervisor when there has been none for 2.5 to 5 s.

**Test.** `TestAHostWaitsForItsOldSupervisor`, `TestAKilledSupervisorIsReplaced`.

**Cost.** Each instance wakes every 2.5 s.
