# b3: guests took the room that a wiped keeper needed

**How it showed.** Three guests wrote until ENOSPC on a disk of 500 MB, while one keeper at a time was wiped. After a few wipes it stayed `failed`, or the whole chip stopped.

**Found by** the audit of a93e484.

**Cause.** Nobody claimed what an empty seat must pull, so its wipe looked like free space. [c2](c2-removed-files-and-logs-fill-the-disk.md) and [c11](c11-no-restart-when-room-is-back.md) made it last.

**Fix.** A leader claims what each backup on its host lacks, and the whole chain for one that is away, since it may come back with nothing. Neither files nor heaps are given that room. The rest is in [c1](c1-heaps-fill-the-disk.md).

**Test.** `TestTheRoomOfAWipedKeeperIsKeptForIt` in internal/sim, and the scene `small-disk` of test/audit.

**Cost.** While a seat is down its room counts twice, so on a disk that is nearly full writes are refused sooner.
