# bf4: a restored job makes its changes again, though it was collected on the first chip

**Found by** a model that tested the operator's tools at 8e51c2cd.

**Showed** A job appends to a file while its folder is out of reach. The chip is exported, and the job is then collected. On a chip from that archive, `attach` appends the same bytes again, with status 0.

**Cause** The archive has the changes as unmade. The first chip's server removes its ledger once all is synced, so nothing outside that chip says that they were made.

**Tried and undone** After each sync, every server but a journal's first recorded, in a file that was never removed, how far that journal had been made in its directory. A replay passed over those changes, and said so. That mended the reproducer's case, but lost results with status 0, which is worse: the folder may no longer have them ([bw1](bw1-restore-drops-a-jobs-only-results.md)), and two histories of a chip give the same numbers to different changes ([bw2](bw2-record-passes-over-another-historys-changes.md)). Nor did it help if the first chip collected the job last, or, by reading, on another machine, in a copy of the folder, or with no times of birth.

**Rejected, by reading**
- To judge by the folder's bytes: the host or another job may have appended the same line.
- A record for every journal: each `exec --connect` could leave a file for ever.
- To record what a replay has synced: it numbers some Skips after the journal's changes, and a later archive's changes would be passed over.
- To have the first chip's server replay blind through the record. It waits 5 s for each change that the chip has yet to send, and plans with a part of them.

**Left to try** To keep that record, and refuse with 125 where it has the changes. A job's folders are replayed one by one as they are read, so all would have to be checked first. And the record needs a digest of the changes, or else it leads the user to discard a job like bw2's.

**Fix** An export has no changes that its chip may still make: it waits for the folder, or fails ([no-server-no-progress.md](../no-server-no-progress.md)). Only an upgrade carries them, whose old chip is not used again.
What an upgrade has carried, or an archive of 0.3.0 holds, can still be collected on two chips. docs/upgrades.md says so.

**Test** `TestAnExportRefusesWhileAFolderLacksChanges`.

**Second fix** The host keeps a note for each carried journal, of how far any replay may have got (`HeirsReach`). A later replay, of any chip, takes those changes to be in doubt, and not to be made. So it looks at the folder, and makes what is missing, which is what bw1 and bw2 had needed.
Equal bytes that may be the host's give 125 ([bj1](bj1-blind-replay-drops-an-equal-append.md)). The test is `TestACarriedAppendIsMadeOnceByTwoChips`. It costs one synced file for each 4,096 carried changes.
The note is swept after 30 days, and another machine does not have it.
