# x9: `fault restart` of a keeper waited for a minute during a drain

**How it showed.** Once, it had not returned after 60 s. It comes every time if the keeper's host leaves the chip between the kill and the new start.

**Found by** the search for bugs at a93e484.

**Cause.** The command waited for a process that the supervisor would never start, since the instance was no longer its host's. It held that host's lock meanwhile, so `down` waited too.

**Fix.** It stops waiting for an instance that has left the host (`Chip.restartHere`). One that has moved is started by its new host. Of a keeper that is gone it says so, and fails.

**Test.** `TestARestartEndsWhenItsKeeperIsDrained` in test.

**Cost.** None.
