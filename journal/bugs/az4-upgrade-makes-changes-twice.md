# az4: a carried job made its last changes a second time

**How it showed.** A job moved files into a spool, and the host took each. After `upgrade --end-jobs`, or a killed client and an export, `attach` made the last few again in silence. 0.2.0 has it too.

**Found by** a model that tested the operator's tools at 8e51c2cd.

**Cause.** Those changes had been made and not synced, which only the old server's ledger knew. A replay began with an empty ledger, as after a loss of power, and took a missing name for one that had not been made.

**Fix.** In the same directory, the replay's ledger begins as a copy of the old one (`folder/ledger_heir.go`). The archive had the journal's id already. It is a copy because the first chip may live on.

**Test.** `TestFilesThatTheHostHasTakenDoNotComeAgain`.

**Cost.** None.

**Left.** Where there is no such ledger, or it does not apply, the replay is as blind as a live server's: after a reboot, on another machine, in a copy of the folder, or once the first chip has gone on in it.
