# ra9: a child that waited 30 s for one file was dropped, with status 0

**Found by** a model that tested folders through faults at c3ad71be.

**How it showed.** A job's last child read a file of 17 MiB over a link of 3 Mbit/s. After 33 s the job ended with 0, and without the child's output.

**Cause.** The server kept its heartbeat, so the job was not blocked, and the wait was only `doubtful`, with a patience of 30 s.

**Fix.** That of [va4](va4-waits-for-a-folder-counted-as-sleep.md).

**Test.** `TestAJobWaitsForItsLastStage/that_waits_long_for_its_folder`.

**Cost.** A server that never answers one call holds the job, as the contract says.
