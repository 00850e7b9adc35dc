# n185: a backup that was refreshed by copying over the last one could not be restored

**How it showed.** On 8 kernels, `cp -a chip/. backup` was done twice, with two starts in between. When the backup was put back, `up` said that both keepers' disks were corrupt.

**Found by** an independent tester.

**Cause.** The backup had a keeper's `journal.1` beside its `journal.3`, and any gap in those numbers counted as damage.

**Fix.** Each record says before which segment the journal has removed all, and when its process started. Segments before that one are passed over, if that one is there and none of them is of a later process (`leftOver` in `replica/journal.go`).
Any other gap is damage as before. The date is needed since numbers begin again after a wipe: the greatest may then be the stale one, and to believe it would give an old state in silence.

**Test.** `TestABackupOfKeepersThatWasRefreshedIsRestored` in test, and `TestOnlyWhatAJournalHasRemovedIsPassedOver` in replica.

**Cost.** The format of a journal's record: about ten bytes more. A journal with such segments is read twice. If a keeper was wiped, or the chip put back, or the clock set back between the two copies, that keeper's disk may
still count as bad, since nothing sure tells which segments are the later. With two such keepers the backup is refused as before.
