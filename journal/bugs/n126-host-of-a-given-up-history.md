# n126: a host of a history that was given up imposed its roster on a restored chip

**How it showed.** After a backup, d took the place of a. The chip was put back whole, came up on a, b and c, and confirmed writes. Then d's machine started again.
The others said that d had joined and a had been drained, and most kernels halted. With two such hosts all came `up`, and the writes since the restore were gone in silence.

**Found by** an independent tester.

**Cause.** Logs have a lineage, and decrees had none. A host took any longer list, and did not even compare its beginning. So it moved seats that no census of its own history had allowed, and removed good disks.

**Fix.** `spec/histories` is the model.
- When all members have started again, they decree a random *mark*, and no instance is `up` before its host has it (`chip/history.go`). No list of another history can extend theirs after that.
- A roster grows only by a list that begins with its own (`members/history.go`). Hosts whose lists have parted ways refuse each other's trunks and errands, and say so.
- A host that most of its own members refuse gives way. If they have made all of its changes too, it takes their list and starts again with no vote, as one bad disk. If not it stops with an error, and leaves its folder as it is.
- A host with an empty folder takes the list that most of those who greet it agree with, and no longer the longest.

**Test.** `TestAHostOfAHistoryThatWasGivenUpStops` and `TestTwoHostsOfAHistoryThatWasGivenUpUndoNothing` in test. `TestAMemberWithADiskOfAHistoryThatWasGivenUpCatchesUp` guards what worked before there were marks.

**Cost.** A new kind of decree, and one of those for each resume of a whole chip, which is `up` a second or so later. That takes a majority that can write. Calls between hosts and pulses carry 8 bytes for each decree.

**Limits.** Until every instance has been `up`, the restored hosts cannot be told from old copies, and a host of the other history that runs then is believed. So stop those first, as [hosts.md](../../docs/hosts.md#by-hand) says.
No fix is possible: a host with an old disk, whose members have all been replaced, must believe just such a stranger. The restored folders are then more old disks than the one that is promised. When this was tried, most kernels halted and said so.
Hosts that are most of the members of the given-up history go on with it among themselves. They say that the others refuse them.
