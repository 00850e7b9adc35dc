# c7: an instance stayed `up` with a disk that had been emptied or damaged under it

**How it showed.** The files of a running keeper were removed, or a few of their bytes changed. `status` showed every instance `up`, so the next disk was emptied, and the chip was refused for good.

**Found by** the search for bugs at a93e484.

**Cause.** A disk was read only when a process started. Writes and syncs succeed on a file that has no name any more.

**Fix.** An instance looks for its files before it gives a status, and reads back as many as fit in 1 MiB. It reads them all back every 30 to 45 s, plus a second for each 2 MiB. It reads its logs back at a clean stop too (`replica/scrub.go`).
A log or a journal that is not as it was written is written anew from memory. For a chain the leader takes a whole checkpoint, and the seat is `catching up` until it has that. If the folder itself has gone or been
replaced, the instance starts again on what is there. The reads go through the host's cache, so rot beneath that shows only once the cache has let the file go.

A larger file that a program had overwritten was at first missed for 30 s or more. Now an instance dates each file to the next whole millisecond after it writes, and looks at the date before it writes and at each status (`instance/touch.go`).
A fraction of a millisecond there, a ctime after the instance's last write, or a file that is too short, is another program's doing. The file is then read back at once, and the instance is `catching up` meanwhile.

That at first had two flaws. It looked only at the date that a program can put back, so it missed `cp -p`, `rsync` and `touch -r`; the ctime shows those. And it dated files back to a whole second, so that `cp -u` could
take a log for no later than a copy that lacked its last writes.

No fix can close the window for rot, which leaves no such trace: a disk may go bad just after it was last read, and to read gigabytes before each status would only move that moment.
Take two runs that differ only in a bit that rots after the last read and before the status is printed. Every call of the instance has had the same answer in both, so it says the same, and with good disks it must say `up`.

Still open: damage that leaves the ctime alone, or is on NFS or FUSE, where to date each write would be too slow, or falls within one of the instance's own writes, or within a tick of Linux's clock after one and puts the date back. In files beyond that 1 MiB it is found only after 30 to 45 s, plus a second for each 2 MiB, and rot beneath the cache later still. Until then the instance is `up`. A second bad disk in that time ends the chip with a refusal, and never in silence.

The refusal could be avoided where only a checkpoint has rotted, since the log beside it still says how far the seat had got, as a label does. That was thought through, and not built. A log whose tail is lost looks whole, and when all the files of a disk
lose their tails, only the checkpoint shows it. Two such disks are refused now, and would then lose confirmed work in silence.

**Test.** `TestDamageUnderARunningInstanceIsMended`, `TestALogIsMendedAtACleanStop` and `TestGoodFilesAreNotMended` in internal/sim, `TestAnothersWriteShowsAmidTheInstancesOwn`, `TestAnothersWriteShowsThoughItKeepsTheDate` and `TestAFileIsNotDatedBeforeItsWrite` in internal/instance, and `TestADiskThatIsEmptiedUnderItsInstance` and `TestALargeFileThatIsDamagedUnderItsInstance` in test.

**Cost.** An idle instance wakes about every 40 s, and reads at most 2 MiB a second on average. A status holds up its loop while it reads up to 1 MiB, at most five times a second. Each status looks at every file's date, and each write takes two system calls more. A folder that was copied without its dates is read once more, and so is a file whose mode or links are changed. A checksum more of each write to a log, and a new kind of frame.

**Since then.** `status` has every file read back, and files are no longer dated: see [reading-back.md](../reading-back.md).
