# n275: `salvage` trusted a log in use, though it was of a history that was given up

**How it showed.** A chip was put back to a backup, and went on. Its folder was then mixed by hand: two disks of the current history were set aside, and the only one in use was a copy from before the restore.
`salvage` gave the jobs that had been given up and left out the current ones, with status 0. If the copy lags, it says that no job was found, with 0 too. Without that disk it gives the current ones.

**Found by** an attack on the fix of [n271](n271-salvage-prefers-a-history-given-up.md), of which it is the reverse.

**Cause.** That fix left out a disk that was set aside if it had parted ways with one in use. A lineage shows that two histories have parted, but not which was given up.
Disks in use that had parted ways were not told apart at all: the later terms won, kernel by kernel.

**Fix.** No disk is left out. They are sorted into histories (internal/replica/histories.go), and each is replayed by itself. That with the most logs in use comes first, and the jobs of the next go to `history-2`.
`salvage` says so. It ends with 1, unless most seats of some kernel use logs of the first, so that the chip itself would refuse the other.

**Test.** `TestSalvageGivesBothHistories` in test.

**Cost.** Time, room and memory for each history. No format or protocol has changed. Two disks can be told apart only if they, or others of their epochs, have a kernel in common.

An independent attack looked for false histories. It found none in 3,600 simulated runs with random faults, losses of power and old copies among them. On real chips, after kills, wiped and old disks and restores, 1,500 salvages gave just what they gave without the fix.
