# bs1: a server that had been replaced took a lock

**Found by** a model that looked for why `TestJobsTakeTurnsThroughLostServers/connect` had twice failed on an overloaded host, with "lost its lock".

**Showed** A starved server was dismissed with a Lock still in its queue, and took that lock when it woke. Its successor, which had seen no banner, would take it for a program of the host's. That this was the test's cause is not proved: both failures came before K92's fix.
With and without this fix the test passed 5 times of 5 with all five on one core, and so did over 70 rounds of pausing a serving client and killing its successor.

**Cause** Only changes were checked against the ledger's term, and the banner was shown after the lock had been taken.

**Fix** Before each Lock a server checks its term and shows its banner, both under the ledger's lock.

**Test** `TestAServerThatHasBeenReplacedTakesNoLock`.

**Cost** Three calls for each Lock.
