# ad3: a job's own removal passed for a write of the host's

**How it showed.** A job removed an open file, appended to it, and lost its server. It ended with a false 125, in 2 runs of 16 of `TestAJobKeepsTheFileThatItRemovedWithoutItsServer` under load.

**Found by** a run of `./test.sh`.

**Cause.** The removal moved the ctime. An append that was sent before the chip had heard of that met an unknown version, so the chip took the host to have bytes that it had yet to fetch. A build that printed each `Written` showed it.

**Fix.** The server notes the version in which it has left a held file, as it did for one with other names.

**Test.** `TestAnAppendToAFileThatTheChipHasRemovedLeavesItKnown`.

**Cost.** None.
