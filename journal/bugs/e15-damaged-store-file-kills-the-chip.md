# e15: one bad byte in the store halted a kernel for good

**How it showed.** One byte of a job's source went bad in the store. A kernel halted, also after `down` and `up`, and another job's results were out of reach.

**Found by** the search for bugs at a93e484.

**Cause.** Logs are kept three times, and the folders that they name were kept once, in a cache. The damaged file was deleted too.

**Fix.** Before a job starts on a lasting chip, its trees are checked and copied into `files/` in the state folder (`store.Spare`), unless a host with another store has them. A file that the store cannot give is restored from there. A damaged one is put aside.

If no copy is left, the call that reads, maps, runs or changes the file fails with `EIO`, as for a bad sector. That depends on the host, so the leader's engine notes the miss, the next window logs it, and nothing that the kernel has made since is shown before that commits (internal/replica/losses.go, spec/losses). A replay goes by the log alone, even if the file has come back. This also covers the image, which has no second copy on one host.

**Test.** `TestCallsFailOnAFileOfWhichEveryCopyIsLost`, `TestADamagedFileOfTheImageHaltsNoKernel`, `TestAJobOutlivesTheStoresCopyOfItsFolder`, `TestSparesMakeWayForNewOnes`.

**Cost.** New files of a job's folder are written and synced twice. The copies take up to a quarter of the room on the state's disk; beyond that, those that were wanted longest ago go, and are kept once again. A window has a new kind of input. A take-over decodes its log once more, and an `mmap` loads its file at once.

Still open: the kernel halts, until the file is put back and the chip restarted, if every copy is lost of a file that is already in use, or of a tree's index. A window that has run with the good bytes cannot be replayed without them, so for that no fix is possible. An heir cannot tell that from a miss that its leader had no time to log, and halts for both. A page fault and a lookup have no way to fail for it yet.
