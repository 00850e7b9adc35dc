# n214: `down` succeeded while the chip ran on, if it could not open the locks

**How it showed.** `down` got `EIO` from the lock files of the chip's processes. It ended with 0, and the instances ran on, so a backup taken next would have been of a running chip. If just one `open` failed, it hung.

**Found by** an independent tester, with calls that fail.

**Cause.** A lock that could not be opened counted as one that nobody holds, so its process was not signalled.

**Fix.** To signal a process fails unless its lock is absent or can be looked at. `down` then kills the instances and seals their disks, or fails if it cannot do that either.

**Test.** `TestAProcessWhoseLockCannotBeOpenedHasNotStopped` in internal/chip.

**Cost.** None.
