# p5: reading a pipe into a large heap took the chip to twice `--host-memory`

**How it showed.** With `--host-memory 1g` and no fault, a process read 501 MiB from another kernel, and the chip's processes held 1,850 MiB.

**Found by** the search for bugs at a93e484.

**Cause.** Every seat keeps its log in memory, and a log could grow to half of the heap, or more while a backup was copying or the last checkpoint had been slow. Go's collector let as much garbage lie,
and measured what it could afford by the whole machine.

**Fix.** Each instance is told what its host has for the chip. A log may pass `2 * MaxLog` by a thirty-second of its machine, or by its kernel's part of a thirty-second of the host if that is more.
Then a checkpoint is taken, whatever it costs. A backup that is still copying refuses entries at a like bound, which holds the leader up if a quorum needs it. An instance whose heap is more than a thirty-second of
the host keeps down to a quarter as much garbage. The same job now holds about 850 MiB, whether its bytes compress or not.
A machine whose checkpoint does not fit on the disk still runs on unsaved. Its log then counts with what the host's machines hold (p2), and when they no longer fit its largest process
is killed, as it would have been once the log filled the disk. At first that also counted what the kernel had sent, which is in no log, and so killed a process that only wrote to a pipe.

**Test.** `TestALogDoesNotGrowWithItsHeap` and `TestALogThatCannotBeCutIsBoundedByMemory` (internal/replica). `TestChaosWithNoRoomForLogs` (internal/sim) runs the faults with the tightest bound.

**Cost.** A kernel with a large heap that takes in much from others is saved more often: about 32 times for each heap's worth.
