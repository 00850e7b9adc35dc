# c1: guests that only used memory filled the disk, and the chip stopped

**How it showed.** Twelve processes filled 150 MB each with noise, on a disk of 1 GB. Within seconds both keepers had failed, and after `down` the chip could not be started again.

**Found by** the search for bugs at a93e484.

**Cause.** A checkpoint of a heap was only compared with the free space. Kernels that are alike passed that test at the same moment, and backups pulled their copies with no test at all. Any ENOSPC stopped an instance.

**Fix.** This is one design with [c2](c2-removed-files-and-logs-fill-the-disk.md), [b3](b3-guests-fill-a-small-disk.md) and [p4](p4-take-over-needs-a-whole-checkpoint.md) (`replica/room.go`, `outlay.go`, `starved.go`).
- A seat claims what it is about to write to a chain, then reads the host's other claims, and backs off if they do not all fit. A leader also claims what its backups are yet to take.
- A fixed amount is kept free for logs. A log that no checkpoint can cut claims the room to be written again, and its kernel's mail is held back before such logs fill the disk. If waiting cannot help, the kernel's largest process is killed with a message, also where many small ones are too large together.
- ENOSPC in a chain, as under a quota, is only a delay. A backup drops what it has pulled. A leader's machine takes its blocks for saved, so the leader gives way, and the next one replays. Both wait longer each time.
- An instance that fails removes the chain that it had half written.
- Backups on other hosts say when they have no room. If most seats do, the machine is told what its own host would tell it.

`up` still writes `faults.json`, and so says that there is no room if another program has taken all of it. No instance could start then either.

**Test.** `TestHeapsThatGrowTogetherDoNotFillTheDisk`, `TestACheckpointThatFindsNoRoomIsOnlyPutOff`, `TestALogThatCannotBeCutSlowsDown`, `TestManyLogsThatCannotBeCutSlowDown` and `TestAMachineHearsThatItsBackupsHaveNoRoom` in internal/sim,
and `TestManySmallHeapsCannotFillTheDisk` in test.

**Cost.** A heap is saved only if a fourth copy would fit too, so on a small disk more run unsaved. A busy leader asks for the free space ten times a second. There is a new kind of frame, and the files in `claims` have new names.
