# n130: `fault heal` did not end a sync that `fault slow-disk` had delayed

**How it showed.** After `fault slow-disk b 10m` and `fault heal`, b's instances stayed `silent`, and `up` waited.

**Found by** an independent tester.

**Cause.** The delay was one sleep, and the loop that would have read the faults again may be what sleeps.

**Fix.** A delayed sync reads the faults every 100 ms (`instance/room.go`).

**Test.** `TestASlowSyncEndsWithItsFault` in internal/instance.

**Cost.** None.
