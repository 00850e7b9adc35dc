# p2: one killed or paused instance took a host far past `--host-memory`

**How it showed.** With `--host-memory 1g` and guests that held 85% of what they were offered, a host held 1,100 to 1,660 MiB once an instance was paused or killed, or a host lost. By default that limit is all that the host has.

**Found by** the search for bugs at a93e484.

**Cause.** A backup loaded a kernel without a look at its host's memory: as a standby, while the silent leader still had its own copy, and as the new leader.

**Fix.** Each window and each checkpoint says how much the kernel's processes hold. Each instance tells its host what its machines hold, by the length of a file that counts while it is locked, so a
dead instance holds nothing and a stopped one does. A standby is begun, an ailing leader ousted, or a kernel loaded by a stand-in only if the most that the replay will come to fits within seven eighths of the host.
A seat that is elected without room leads with no machine. It lets the others rejoin, and offers the kernel to them until one has room or its own instance is back. `status` and waiting clients say why (replica/memory.go).

That first kept an empty kernel waiting on a host that was half free: its log still held a large process that had ended, and others had taken the memory since. So a kernel that has
given back an eighth of its host is now saved, however short its replay.

**Test.** `TestAStandInNeedsRoom`, `TestAKernelThatHasShrunkNeedsNoRoomForItsPast` and `TestChaosWithNoRoomToStandIn` (internal/sim), `TestOnlyLivingInstancesHoldMemory` (internal/instance).

**Cost.** Availability: a kernel that fits nowhere stands still until its instance is back or its host has been removed. On one host that is so for a stopped or cut-off instance whose processes do not fit twice.
What must fit is the most that the kernel has had since its last checkpoint. Speed: one more checkpoint when a process that large ends.
Format: a window and a checkpoint's record have one more number.

Still open: a kernel's own instance never waits for room, so after a host has been removed for good, the one that inherits its kernels can go past the limit. The other choices are to wait for ever, or to kill a guest for a fault: guests that fitted four hosts need not fit three, so for that no fix is possible, short of keeping a host empty.
A kernel that stands in for a dead instance of a living host keeps its pool, and so can grow past the limit after it was loaded. That could be mended by moving its pool too, and was not tried.
