# bi4: an upgrade from 0.2.0 dropped a job's last appends, if its lines repeated

**How it showed.** A job appended `PASS` in a loop, and the host appended to that log too. After `upgrade --end-jobs` and `attach`, 4 to 25 lines were missing, in 7 tries of 17 (P20, P36, P39, P97).

**Found by** a model that tested the fixes of the operator's tools.

**Cause.** As in [bi1](bi1-carried-append-is-dropped.md), the replay was blind. It took the job's earlier lines for the later ones.

**Failed.** bi1's fix alone: archives of 0.2.0 have no term.

**Fix.** With no term, the old ledger is trusted unless more has been synced than it knows of (`folder/ledger_heir.go`). No line was then lost or doubled in 29 tries.

**Test.** `TestACarriedAppendIsToldFromAnEqualOneOfTheHosts`, "never begun, with no term".

**Cost,** shown by the case "made by a server not known", and only from 0.2.0: if a later server with other ledgers, such as another user's, made changes in that directory and was lost before its first sync, they are made again.
