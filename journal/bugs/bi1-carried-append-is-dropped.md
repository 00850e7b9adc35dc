# bi1: a carried job's append was dropped if the host had appended the same bytes

**How it showed.** A job appended `PASS` to a log, and the folder's server was killed before it had begun that change. The host appended `PASS` too. After `export`, `up --from` and `attach`, the log had one such line, with status 0 (P20, P36, P97). 0.2.0 has it too.

**Found by** a model that tested the fixes of the operator's tools.

**Cause.** The archive did not say whose the last ledger was. So each change that had been sent and had no result was replayed blind, and equal bytes counted as the job's.

**Fix.** The archive has the term of the folder's last server. If the old ledger is that server's, or a later one's, the replay takes it over as a next server would, with its intent and receipt (`folder/ledger_heir.go`).

**Test.** `TestACarriedAppendIsToldFromAnEqualOneOfTheHosts`.

**Cost.** One more field in archives, which older readers skip.

**Rejected.** To trust any old ledger: a later server may have had other ledgers, and its appends would then be made twice.

**Left.** A replay that has to be blind: [bj1](bj1-blind-replay-drops-an-equal-append.md).
