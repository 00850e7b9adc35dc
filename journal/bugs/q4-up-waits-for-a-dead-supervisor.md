# q4: `up` waited for ever for a supervisor that had been killed

**How it showed.** The supervisor got SIGKILL during the rollback. `up` said nothing for 45 s, and the chip had no process.

**Found by** a model that tested the core on one host at 0b1bbdee.

**Cause.** Only instances replaced a supervisor, and none runs before the rollback is over.

**Fix.** Whoever waits for a chip on one host to be ready replaces a missing supervisor, five times at most, and then fails with its last words (`Processes.Minder`).

**Test.** `TestUpReplacesASupervisorThatDiesInTheRollback` in test.

**Cost.** None.
