# af7: `nohup rookery cp` died of SIGHUP

**How it showed.** It ended with 125 at a logout. It came with the fix of s20. At 0b1bbdee `bench` and `check` did the same.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** Asking for a signal undoes an inherited `SIG_IGN`.

**Fix.** `interruptible` leaves out a SIGHUP that is ignored.

**Test.** `TestACopyUnderNohupOutlivesAHangup`.

**Cost.** None.
