# n313: a small process was killed on a full disk

**How it showed.** In one whole run of the tests at 63c83b5a, `TestWhatOutlivesProcessesCannotFillTheDisk/attributes` failed. Extended attributes had filled a disk of 100 MB, and a `cat` of 40 MiB then ended with status 137.
Twice more, a process of 6 or 7 MiB was killed amid restarts, with "no room to save process".

**Found by** that test, and a model that tested the core on one host at 0b1bbdee.

**Cause.** Once no checkpoint had fitted for 2.5 s, processes that held over 1 MiB together were taken for the cause. Files excused them, but attributes and kept output did not.
None fitted because one may use the logs' room only if it *pays*, by freeing twice as much log as it adds. But by then the log was held back for want of room, and took minutes to grow so far.
In one run it had 7.9 MB, for a checkpoint of 5.9. With no process to kill, the kernel crawled, which failed `TestGuestsCannotMakeAKernelTooLargeToSave/segment` once.
Six such chips at once on three busy cores, with `--host-memory 8g`, showed the crawl with attributes in none of 12 runs at 6d5399bb, in 2 of 7 after the fixes of ad5 and K63 and the bound of 8 MiB below, and in 6 of 6 with other fixes merged.
Which change made it so much likelier is not known, nor is it proved that the first kill had this cause. With the whole fix, none of 21 crawled, nor of 18 with a segment.

**Fix.** While a log is held back, a checkpoint counts as paying if it adds no more than that log, or than eight times `MaxLog` (`saver.wouldPay`).
And no process is killed while they hold 8 MiB or less, for four copies of which the disk has room set aside. Attributes and kept output count as files. The checkpoint may then use the logs' room, as it may after a kill (`kernel/relieve.go`).

**Tried.** To allow that only after the 2.5 s left six runs of seven crawling.

**Test.** `TestALogThatIsHeldBackNeedNotPayForItsCheckpoint`, and `TestASmallProcessIsNotKilledForAFullDisk`, which tells a kernel that its disk is overrun.

**Cost.** If such a kernel cannot be saved even so, it takes its mail slowly until there is room.
