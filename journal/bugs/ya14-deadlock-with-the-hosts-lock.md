# ya14: a deadlock of record locks with a program of the host's hung both

**How it showed.** A job and a program of the host's each held one byte and asked for the other's. Linux gives one of them `EDEADLK`.

**Found by** a model that tested live folders at c3ad71be.

**Cause.** A server takes a job's locks as an open file's and never waits, so Linux saw no circle. The chip did not know who waits on the host.

**Fix.** After 0.1 s, and then at pauses that grow to 2 s, a waiting call asks its server what the holder waits for. That follows `/proc/locks` to a lock of its own, and the chip's probe goes on from the process that has it.
The answer serves for one probe only. Kept for longer, it would give a false `EDEADLK` once the host's wait had ended. So a circle with two separate stretches on the host is not found, and nor is one through the lock of a standard stream.

**Test.** `TestADeadlockWithTheHostEndsAJobsWait`.

**Cost.** One read of `/proc/locks` at each such pause, and only while some job holds a record lock.
