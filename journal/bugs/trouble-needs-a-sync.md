# `up` was not told that a failing disk kept the chip from starting

**How it showed.** Once, after a loss of power on a disk that failed its write-backs, `up` waited for two minutes in silence. The rollback failed every 3 s.

**Found by** a model that tested faults of disks after 0b1bbdee.

**Cause.** The supervisor's report was synced before it got its name, and that sync failed too.

**Fix.** The report is not synced. It need not outlive a boot.

**Test.** `TestTroubleIsToldThoughTheDiskFails` in internal/control/chip/supervisor.

**Cost.** None.
