# c7: an instance stayed `up` with a disk that had been emptied or damaged under it

**How it showed.** The files of a running keeper were removed, or a few of their bytes changed. `status` showed every instance `up`, so the next disk was emptied, and the chip was refused for good.

**Found by** the search for bugs at a93e484.

**Cause.** A disk was read only when a process started. Writes and syncs succeed on a file that has no name any more.

**Fix.** An instance looks for its files before it gives a status, and reads back as many as fit in 1 MiB. It reads them all back every 30 to 45 s, plus a second for each 2 MiB. It reads its logs back at a clean stop too (`replica/scrub.go`).
A log or a journal that is not as it was written is written anew from memory. For a chain the leader takes a whole checkpoint, and the seat is `catching up` until it has that. If the folder itself has gone or been
replaced, the instance starts again on what is there. The reads go through the host's cache, so rot beneath that shows only once the cache has let the file go.

No fix can close the window: a disk may go bad just after it was last read, and to read gigabytes before each status would only move that moment.

Still open: damage in place to files beyond that 1 MiB is found only after 30 to 45 s, plus a second for each 2 MiB, and rot beneath the cache later still. Until then the instance is `up`. A second bad disk in that time ends the chip with a refusal, and never in silence.

**Test.** `TestDamageUnderARunningInstanceIsMended`, `TestALogIsMendedAtACleanStop` and `TestGoodFilesAreNotMended` in internal/sim, and `TestADiskThatIsEmptiedUnderItsInstance` in test.

**Cost.** An idle instance wakes about every 40 s, and reads at most 2 MiB a second on average. A status holds up its loop while it reads up to 1 MiB, at most five times a second. A checksum more of each write to a log, and a new kind of frame.
