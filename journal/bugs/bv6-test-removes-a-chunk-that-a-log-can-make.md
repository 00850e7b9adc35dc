# bv6: a test removed a chunk that a log could make again

**How it showed.** In `TestAOneHostChipTellsOfALostChunk`, `up` once succeeded, beside a busy disk.

**Found by** the project's tests, at 6f2e47e6.

**Cause.** By reading: the test took `down` to make checkpoints, which it does not. A seat pulls a checkpoint's chunks before it drops its old log, so a `down` in between leaves a log that makes the chunk again.

**Fix.** `storeAChunk` also waits until each seat has one log, which is too short for that. The checks are unchanged.

**Test.** The test itself. The failure was not provoked again.

**Cost.** None.
