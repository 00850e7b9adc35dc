# e15: one bad byte in the store halted a kernel for good

**How it showed.** One byte of a job's source went bad in the store. A kernel halted, also after `down` and `up`, and another job's results were out of reach.

**Found by** the search for bugs at a93e484.

**Cause.** Logs are kept three times, and the folders that they name were kept once, in a cache. The damaged file was deleted too.

**Fix.** Before a job starts on a lasting chip, its trees are checked and copied into `files/` in the state folder (`store.Spare`), unless a host with another store has them. A file that the store cannot give is restored from there. A damaged one is put aside.

If no copy is left, the call that reads, maps, runs or changes the file fails with `EIO`, as for a bad sector. That depends on the host, so the leader's engine notes the miss, the next window logs it, and nothing that the kernel has made since is shown before that commits (internal/replica/losses.go, spec/losses). A replay goes by the log alone, even if the file has come back. This also covers the image, which has no second copy on one host.

A file that was in use, and an index, still halted a kernel, even while the instance beside it had the file mapped. Now an instance puts back what it has read and the store has lost: when another process wants it ([n144](n144-living-holder-is-not-asked.md)), unasked within seconds, and before it stops (internal/chip/putback.go).
The anchor reads a job's indexes before it takes the job, and refuses it if one is lost. If one is lost later, calls on that folder fail with `EIO` by the same means as for a file (`Volume.checkIndex`), and the client ends with 125 if there were changes to copy back.
A file that is overwritten in place while an instance has it mapped is no longer lost at all ([n176](n176-used-file-is-damaged-in-place.md)).
A kernel read the image's index only when it first looked at the image, so losing that one file under a new chip halted it. Now each instance reads it as it starts, and so can put it back.

**Test.** `TestAnIndexThatNoKernelHasReadIsPutBack`, `TestCallsFailOnAFileOfWhichEveryCopyIsLost`, `TestADamagedFileOfTheImageHaltsNoKernel`, `TestAJobOutlivesTheStoresCopyOfItsFolder`, `TestSparesMakeWayForNewOnes`, `TestWhatAnInstanceHasReadIsPutBack`, `TestADiskPutsBackOnlyWhatIsWhole`, `TestALostIndexFailsOnlyItsJob`, `TestAJobWhoseIndexIsLostOnItsWayIsRefused`.

**Cost.** New files of a job's folder are written and synced twice. The copies take up to a quarter of the room on the state's disk; beyond that, those that were wanted longest ago go, and are kept once again. A window has a new kind of input. A take-over decodes its log once more, and an `mmap` loads its file at once.
An instance takes one more kind of request, and looks up each file that it has read when the store has changed, at most every 2.5 s. A store that is removed under a running chip partly comes back. A call on a lost file waits up to 15 s for a paused instance.
A call on a job's folder makes one or two more lookups in a map, which was not timed.

Still open: if no instance that lives has it either, the kernel halts, until the file is put back and the chip restarted, for a file or an index that was already in use. That takes a loss while the chip is down, or just before a kill. The image's index counts as in use, since no call can fail for want of it.
- A window that has run with the good bytes cannot be replayed without them, and for that no fix is possible. What the kernel sent afterwards, for any job, depends on them, and its peers have committed that. So the one job cannot be left out of the replay.
  To put the bytes in the log would only make more copies, of every compiler on every kernel. A read of which nothing has been shown does fail in a replay ([e15b](e15b-leader-is-lost-after-a-miss.md)).
- A page of a mapped or partly rewritten file has no way to fail, even where a checkpoint has made the replay needless. It is found through the core's TLB, which a replay from an older checkpoint has filled, and a process that moves is sent as a difference from the file. That was not tried.

**Since then.** The kernel waits and no longer halts, and needs fewer files: see [lost-files.md](../lost-files.md).
