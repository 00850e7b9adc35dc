# A command whose answer was lost failed, though it had taken effect

**How it showed.** `volume create` or `volume remove` ended with 125 after its socket had been cut for some seconds. By reading, `user add` then also removed the key of a user who existed.

**Found by** a model that tested clients and connectors at 0b1bbdee.

**Cause.** A request with one answer was never made again after its attachment had expired.

**Fix.** One that is safe to repeat is repeated. After a removal, the command looks whether the thing is gone, and fails only if it is not.

**Test.** `TestACommandWhoseAnswerIsLostReportsWhatHappened`, which covers volumes and not users.

**Cost.** None.
