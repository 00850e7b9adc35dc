# n271: `salvage` preferred a log that was set aside, of a history that had been given up

**How it showed.** Five hosts were put back to a backup, one of them by copying over its folder. The chip went on and ran a job. With one host away it was never ready, so the logs that were set aside stayed.
`salvage` then gave a job from before the restore and left out the current one, with status 0.

**Found by** an attack on the fix of [n240](n240-salvage-ignores-logs-set-aside.md), which caused it.

**Cause.** Logs are ranked by term and index. A chip that is put back uses the same terms again, so the history that it gave up may have the later ones.

**Fix.** A disk that was set aside is left out if the lineage of one of its logs has parted ways with that of a log in use (`readCopies`). One that is merely ahead still counts.

**Test.** `TestSalvagePassesOverLogsSetAsideOfAHistoryThatWasGivenUp` in test.

**Cost.** A lineage does not say which of two histories was given up, so the logs in use are trusted. If the only one left in use is itself of the history that was given up, `salvage` gives that history, as it did before n240.

An independent attack ran the case again, and salvaged logs that were set aside and merely ahead, after kills: both gave the current jobs. It showed that cost on a folder that was mixed by hand: [n275](n275-salvage-trusts-a-log-given-up.md).
Since the fix of that, such a disk is not left out: its jobs are given apart.
