# ya19: during a slow roll, commands said that the host was down

**How it showed.** With an instance that took 20 s to stop, `jobs` ended with 125 after 10 s, and advised to start the host.

**Found by** a model that tried the review's suspects at c3ad71be.

**Cause.** Commands waited 10 s for a roll, and its instances have two minutes to stop.

**Fix.** They wait for as long as the roll may take. The 10 s count only while the host has no process.

**Test.** `TestACommandOutwaitsASlowRoll`.

**Cost.** None.
