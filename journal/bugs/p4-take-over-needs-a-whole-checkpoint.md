# p4: after a restart, a process that had been saved was killed as too large to save

**How it showed.** A process with 250 MiB of noise, on a disk of 1.5 GB, read a long stream. With no fault it ended well. After one restart of its instance it was killed.

**Found by** the search for bugs at a93e484.

**Cause.** A new leader's first checkpoint begins a new chain. It wanted room for three more copies beside the three that were there, and nobody had claimed any.

**Fix.** Seats take turns at a new chain if they must, and each drops its old one before the next begins, so one more copy is enough. The host keeps room for one copy of its largest machine. Files and heaps may not grow into that,
logs are slowed before they do, and garbage that does is dropped. No process is killed for room that is only taken while another seat is copying, or is away. The rest is in [c1](c1-heaps-fill-the-disk.md).

An instance that was killed in the middle of a checkpoint, and stayed down, first kept its claim. Its stand-in could then not be saved, and the kernel crawled. A claim now counts only while its instance lives.

**Test.** `TestANewLeaderNeedsRoomForOneMoreCopy` in internal/sim, and `TestAnInstanceThatStaysDownClaimsNothing` in internal/instance.

**Cost.** On a disk that is nearly full, backups get a new chain one after the other, and new chains are begun more often. A heap is saved only if all of the logs' room is left beside its fourth copy:
on the test's disk of 32 MiB that is a heap of 5.75 MiB, and no longer one of 6.5.
