# a1: one loss of power could end a chip of 3 to 7 kernels

**How it showed.** In the simulator, with `power`, all instances lost power while a call was being written. In a quarter of the runs the chip said that two disks of three were bad, and never started.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** An instance's own log was appended to, so a torn write could leave zeros, as damage does. All seats write the same entry at the same moment, so one loss of power tore a majority.

**Fix.** Own logs are written over blanks that have been synced, as journals are. A last write with a piece that is still blank was never acknowledged, and is dropped. The records are not padded to
whole sectors, which would make a log of small entries eight times as large. Each write has at least eight bytes in every sector that it touches instead (`label.go`).
The new chaos then found a keeper that called its journal corrupt after a loss of power, which may be what x2 was. It had died twice before a sync, and the name of one segment was lost while the next was kept.
A keeper now syncs what it inherits before it adds to it (`syncInherited`).

**Test.** `TestUnsyncedStartsLeaveNoGapInAJournal`, `TestATornLogIsNoBadDisk` and `TestFrailDisks` in internal/sim, and a planted bug. The three `TestZeroedTails*` zeroed the last 12 bytes of the file, which are now blanks. They now zero the
last 12 of the last record, and ask for the same as before.

**Cost.** With `power` every byte of an own log is written twice, a log is up to an eighth (at most 256 KiB) larger, and a record for which too few blanks are ready takes two syncs. The format of logs has changed.
A state folder of another build was refused before, and still is.
