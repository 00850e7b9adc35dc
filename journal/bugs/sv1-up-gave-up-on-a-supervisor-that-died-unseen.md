# sv1: `up` gave up on a supervisor that died before it had been seen

**Found by** one failure of `TestUpReplacesASupervisorThatDiesInTheRollback` at c3ad71be.

**Showed** "the supervisor did not start: ", with no reason.

**Cause** `StartSupervisor` looks for the supervisor's lock now and then. One that was killed after a look was replaced by the wait for the chip. One that was killed between two looks failed the command.

**Fix** Its wait status decides. One that a signal has ended is replaced, five times at most, and one that has exited is reported with its status.

**Test** `TestASupervisorThatIsKilledUnseenIsReplaced`.

**Cost** None.
