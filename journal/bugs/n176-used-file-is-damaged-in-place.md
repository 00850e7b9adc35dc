# n176: a guest read the damage that was done to a store's file after its first use

**How it showed.** After a job had read a file of the image, five bytes of it were overwritten in the store of one host of three. The next job on that kernel read the wrong bytes, and nothing was said, though two hosts had the right ones.

**Found by** an independent tester, beside [n174](n174-held-index-is-not-checked.md). It is older than that.

**Cause.** An instance checked a file once, as it mapped it, and kept the mapping for good. A shared mapping shows what is written to the file later. A client held its folder's index in the same way.

**Fix.** An instance maps a file only under a read lease, as the translator does ([a11](a11-translation-changes-under-a-kernel.md)), so Linux holds a writer back and says so (internal/image/store/guard.go).
One instance then puts a checked copy under the file's name, each moves its mappings to that, those in the cores' windows too, and only then does the writer get the old file. So the store loses nothing either.
If the store takes no copy, the instance makes one with no name. It also copies, and checks the copy, where no lease is to be had: on NFS, if the file has a writer already, and beyond its share of descriptors.
Linux holds a writer for only 45 s. An instance that was stopped for longer, and finds the file changed, ends before anything can come of what it has read, a translation included, and its kernels are replayed. A client copies each index.

An instance checks a file through its mapping, so a sector that could not be read ended it with `SIGBUS`, and each heir and each restart in turn. That now counts as a file that cannot be read, and another copy is taken.
A sector that fails later still ends the instance. Its kernels are replayed, and the next check, within a minute, finds it.
An independent attack made a real device fail under a small and a large file of a waiting job. The job read the right bytes, and no instance ended.

A check at each use cannot be had, since guests run from the mappings. A copy of every file for every instance would be 14 GB for one compiler on 256 kernels.

**Test.** `TestFilesThatAreOverwrittenInUseStayRight` in test. `TestAGuardedDiskShowsNoOverwrite`, `TestAGuardedDiskCopiesAFileThatHasAWriter`, `TestADiskVouchesForNothingOnceALeaseHasLapsed`, `TestAnOpenTreeShowsNoOverwrite` and `TestAFileThatFaultsAsItIsCheckedIsTakenFromAnotherCopy` in internal/image/store. `TestATranslationIsSharedOnlyOnceItsTextIsVouchedFor` in internal/riscv/jit.

**Cost.** 72 compiles on 8 kernels took 6.5, 6.7 and 5.9 s, against 5.8, 6.8 and 6.2 s before. The first read of 6,000 files of 6 KB took 0.97, 0.91 and 1.07 s, against 0.72, 0.88 and 0.81 s. That was on 3 cores of a crowded host, with `ulimit -n` at 20,000.
An instance holds a descriptor for each mapped file, up to a quarter of what its limit has beyond 8,192, or a 32nd of a low one. So with that limit it copies small files from the 1,477th on, and all from the 2,953rd, where it was the 8,192nd and the 16,383rd. From a limit of 74,000 on nothing has changed. ([n206](n206-every-instance-copies-the-largest-files.md) has since kept the last quarter for files of 4 MiB.)
On NFS every instance has a copy of all that it reads. Copies go to the store's disk or that of `TMPDIR` while one has 4 GiB free, and otherwise to memory. A program that writes to the store waits until each file has been copied, or 45 s if an instance is paused.

**Still open.** No lease shows what the disk itself does: rot in a mapped file that Linux has evicted and reads again, on a file system without checksums. That is so for a guest's memory on the disk too. On overlayfs a lease overlooks a writer's mapping that is older than it and has no descriptor. its reproducer shows the rot. The writer was not reproduced.

Linux tells a process nothing when it reads a mapped page again, so bytes stay right only if they stay in memory. That was tried, with `mlock` before the check. As root the reproducer passed with a file of 16 MiB. Under the usual `ulimit -l` of 8 MiB it failed as before.
And where it works, every file that was ever read ([d4](d4-job-files-leak.md)) takes memory that no allowance counts and Linux cannot take back, so it was taken out. A store on a file system with checksums turns the rot into the failed sector above.

**Since then.** The rot and the writer on overlayfs have been fixed: see [rot-beneath-mappings.md](../rot-beneath-mappings.md).
