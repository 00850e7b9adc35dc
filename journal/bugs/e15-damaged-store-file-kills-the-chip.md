# e15: one bad byte in the store halted a kernel for good

**How it showed.** One byte of a job's source went bad in the store. A kernel halted, also after `down` and `up`, and another job's results were out of reach.

**Cause.** Logs are kept three times, and the folders that they name were kept once, in a cache. The damaged file was deleted too.

**Fix.** Before a job starts on a lasting chip, its trees are checked and copied into `files/` in the state folder (`store.Spare`), unless a host with another store has them. A file that the store cannot give is restored from there. A damaged one is put aside.

**Test.** `TestAJobOutlivesTheStoresCopyOfItsFolder`, `TestSparesMakeWayForNewOnes`.

**Cost.** New files of a job's folder are written and synced twice. The copies take up to a quarter of the room on the state's disk; beyond that, those that were wanted longest ago go, and are kept once again.

Still open: if every copy of a file is lost, the kernel that needs it still halts until the file is put back, and the chip is restarted. So it does for a damaged file of the image, which has no second copy on one host. A window that has run with the good bytes cannot be replayed without them, so for that no fix is possible. For a file that was never read, the loss could be a logged input, which is not done.
