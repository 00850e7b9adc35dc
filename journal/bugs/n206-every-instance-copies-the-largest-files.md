# n206: under a low limit of open files, every instance copied the largest files

**How it showed.** With `ulimit -n` at 1,024, each kernel read 100 files of 70 KB and then ran gcc. Each instance then had 100 MB of copies, which are in memory if the disk has less than 4 GiB free. Before [n176](n176-used-file-is-damaged-in-place.md) it had none.

**Found by** an independent tester.

**Cause.** Any file of more than 64 KiB could take the last lease. There were 32, and none was left for the compiler.

**Fix.** The last quarter of the leases is kept for files of 4 MiB or more. The same instances have 31 MB of copies.

**Test.** `TestTheLastLeasesAreKeptForHugeFiles` in internal/image/store.

**Cost.** Files between those sizes are copied a quarter sooner, unless the limit is above 96,000.

**Still open.** Leases are never given back, so enough huge files use up that quarter too. That is [d4](d4-job-files-leak.md): a Disk forgets nothing.
