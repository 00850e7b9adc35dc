# qa6: one old disk and a late host lost synced writes

**Showed** All of four hosts lost power. One came back with an old copy of its folder, and another, whose disk was good, 35 s late. The chip came up with status 0 and without 2 to 91 of 100 synced appends, or halted a kernel.

**Found by** a model that tested the core at c3ad71be.

**Cause** The recovery rightly refused to go on without the late host. But after 20 s that was removed, its seats began elsewhere with empty disks, and those answered the recovery. The removal asked only whether the other disks looked sound, which an old copy does.
The models had old disks and removals, but none had both. The leader's own disk was also seconds behind, since it was spared for as long as the keepers were prompt.

**Fix** A seat's disk is *unproven* until its process has a vote. A removal allows for one old disk, or one host's, among the unproven, by the function that a recovery uses. `spec/recovery -removals` holds with that rule in 1,934,554 states,
and loses an entry in 12 steps without it. A leader writes what it has spared after a second.

| lost | why |
|---|---|
| to let the removal be, and have a recovery count an emptied seat as absent | The late host would come back as a stranger, and remove the one copy that had the entries |
| to carry the memos' names in the census | Seats that are sure by their memos recover by themselves in 10 s, and are then proven |
| to let `hosts remove` overrule it | Starting an empty machine under the host's name already says that its disk is gone |

**Tests** `TestALateHostIsWaitedForBesideAnOldDisk`, with a planted bug, and `TestASparedDiskSoonHasAllEntries`.
Two tests changed. `TestAHostIsKeptThoughNoSeatWasRefusedRoom` wanted a host removed after all others had rebooted, and now wants that refused until the host is replaced.
The planted bug `LostSeatsAreGood` no longer leads to a removal, since the new rule stops that too. So its test also asks each seat what it takes itself for.

**Cost** If all hosts lose power and one never returns, a chip with three seats waits until it is replaced, where it went on after 20 s. The manual said so already. On several hosts, each busy kernel syncs its own log once a second.
