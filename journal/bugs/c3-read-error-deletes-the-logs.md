# c3: reads that failed for a moment made the chip delete its logs

**How it showed.** Reads failed with EIO during one `up`, or the files were read-only. Every later `up` said that three disks of three were bad, and `salvage` found nothing. A running chip did the same
when a guest read a page that had been shed.

**Found by** the search for bugs at a93e484.

**Cause.** An error of `open` or `read` was taken for a wrong checksum, and whatever was damaged was removed at once.

**Fix.** A failed call is told from a short or wrong file (`readFull`).
- In mid-run it stops the instance's replicas, as a failed write does, and the instance starts again once it can write.
- At a start the seat leaves all its files as they are, and is `unreadable` (`replica/reread.go`). It tries them every second, and starts again with a good disk once they can be read. It may catch up from a leader
  meanwhile, and after 20 s it takes part in a recovery as a bad disk, so a sector that is gone for good keeps nobody out. A refusal for that reason ends by itself when the reads work.
- A file that cannot even be opened may have the name of the leader's chain. The seat then asks for a checkpoint in another, or it would fail at every start: one read-only disk would keep the chip from coming up.
- Files that really are damaged stay until the seat has caught up (`store.kept`), and a keeper's segments until all its seats have.

**Test.** `TestReadsThatFailAtAStartLoseNothing`, `TestReadsThatFailInMidRunLoseNothing`, `TestDamagedFilesStayUntilTheyAreReplaced`, `TestFilesThatCannotBeOpenedKeepNobodyOut` and `TestABadSectorKeepsNobodyOut` in internal/sim.
`TestFrailDisks` is chaos with failed reads, opens and syncs, bad sectors, and losses of power that tear the files of many instances at once.

**Cost.** What is kept takes room until the seat has caught up, and a keeper drops no segment meanwhile. A keeper that restarts before all its seats have caught up counts as bad for all of them again.
A recovery beside an unreadable disk waits 20 s.
