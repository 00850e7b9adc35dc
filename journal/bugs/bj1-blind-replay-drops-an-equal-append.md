# bj1: a blind replay took the host's equal bytes for the job's append, in silence

**How it showed.** As [bi1](bi1-carried-append-is-dropped.md), if the folder's server was paused until an `upgrade`, or if the job was collected in a copy of its folder. By reading, also on another machine, or after a reboot.

**Found by** the model that fixed bi1.

**Causes.**
1. An upgrade wakes the server to end it. It had synced all that it had read, so it removed its ledger, although a change was on its way to it. The replay was then blind.
2. With no ledger, a file looks the same if the job has made an append and if the host has.
3. Where a line of the host's had moved the offsets, a blind replay took a line that it had just added for the job's next, equal one.

**Fix.**
1. The chip's folder server removes a ledger only if nothing on the chip uses the folder (`endSession` in `folder/server.go`).
2. The command names the file, unless the chip has heard of that change or a later one, or the file has the mtime that the job gave it (`notePresumed` in `folder/replay.go`).
3. Bytes beyond the length at which the replay met the file never count as an earlier server's.

**Tests.** `TestACarriedAppendFollowsAnEqualOneOfTheHosts`, which failed in 15 runs of 21 before, and `TestAReplayNamesAFileWhoseEqualBytesMayBeTheHosts`.

**Cost.** A chip that goes down while a folder is in use leaves that ledger, until it is swept after 30 days.

**Rejected.** Status 125 in the second case. A copy that keeps no times, or a server that dies before it has set the time, leaves the same signs in a folder that the host never touched. It was tried: two cases of `TestBytesThatARebootHasLostAreWrittenAgain`, a plain loss of power, then had a conflict. To give 125 only for carried jobs would hit an ordinary export, since an archive does not say which changes the chip had heard of.

**Tried and undone.** To use a carried job's old ledger in a copy of the folder too, on the guess that a change which it shows as never begun is in no copy. That mended the reproducer's case. But an earlier replay may have made the change, under another ledger, and it was then made twice, in silence: [bw4](bw4-old-ledger-doubles-an-append-in-a-copy.md).

**Second fix.** An append that is only presumed to have been made now ends the job with 125 (`checkPresumed`). The first try at that failed plain losses of power because it used too little evidence.
A later change of names on the disk, and a Result in the ledger of the earlier boot, each show that the append was made, as the chip's having heard of it does.
An append that was made can still have gone with the power and been repeated by the host. That gives 125 too, if the host has written the file since and it ends with the job's bytes.

**Its tests.** `TestACarriedAppendThatMayBeMissingFailsItsJob`, `TestALedgerFromBeforeARebootShowsWhoseAnAppendIs` and `TestAReplayFailsForALostAppendThatTheHostHasRepeated`. `TestAReplayFailsForEqualBytesThatMayBeTheHosts` wants a problem wherever the test that it replaces wanted a note.

**Its cost.** A log that the host appends to as well cannot have the job's time, so its sync first syncs the ledger: one more `fsync`. If the host's own sync takes a job's append to the disk in the instant before the power fails, the job gets a needless 125.
A sound job gets 125 in a copy that has kept no times, or if the host has only touched its log between a loss of power and the replay.

**Not chosen.** To have `upgrade` wait for absent folders, as `export` does. The manual promises that it carries their changes, and the replay would stay for reboots and old archives.

**Left, by reading.** After a loss of power, the host may append the very bytes that the disk has lost, at their place, and then more. That looks like any log that both have appended to, and is taken for one.
