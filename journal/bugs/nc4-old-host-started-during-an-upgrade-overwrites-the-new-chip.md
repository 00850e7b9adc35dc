# nc4: an old `rookery host` that was started during an upgrade overwrote the new chip's description

**Found by** a model that tested the operator's tools before 0.5.0.

**Showed** The upgrade gave 0, and neither release could run the folder.

**Cause** In a folder that is marked as down, `host` polls for its lock by path for 6 s. After the switch it got the new chip's, and wrote the description that it had read.

**Fix** This release looks at the folder again once it has the lock. For earlier ones the upgrade removes the mark while it holds the lock, so they fail at once. To hold the new lock for over 6 s would have slowed every upgrade, and not covered a host that is paused.

**Test** `TestAnOldHostDoesNotWaitForAnUpgrade`.

**Cost** None.

**Still open** An old host that stands still for the whole switch, between reading the description and its one try at the lock.
