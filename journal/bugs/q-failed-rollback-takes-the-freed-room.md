# A rollback that found no room took all that had been freed

**How it showed.** After a loss of power on a full disk, 6 MiB were freed before each `up`. Each failed, and left nothing free: the disks grew from 61 to 79 MiB in four tries.

**Found by** a model that read the core of 0b1bbdee.

**Cause.** Each try began a new segment of each keeper's journal, and wrote logs to it until the disk was full. A journal drops its old segments only once all logs have moved.

**Fix.** A keeper whose entries alone cannot fit is not written (`instance/rollback.go`).

**Test.** `TestARollbackThatCannotFitLeavesTheRoomFree` in test.

**Cost.** None. A try that only just fails to fit still takes the room.
