# pa7: a file that a job had made had another inode number on the next chip

**Showed** git called a clean tree dirty, and `fakeroot -i` forgot owners.

**Found by** a model that tested live folders at c3ad71be.

**Cause** Such a file showed a number of the chip's, though the host's is known before the call returns.

**Fix** The gateway gives the inode the host's number and device before it gives the name. The host can reuse a number that guests still see, after a lost server or a reboot, so the gateway keeps those from new files.

A job with a seed keeps the chip's numbers for its files. With the host's, which are reused by chance, one seed gave different runs: `TestASeedFixesTheTimesOfTheHostsDirectoriesAndItsRoom` showed that.

**Test** `TestAJobSeesTheHostsNumbersAndDevices`, `TestANewFileNeverHasTheNumberOfOneThatIsOpen`.

**Cost** A round trip between kernels for each file that is made away from the gateway. On a crowded machine, 1,000 creates by `run --kernels 3` took a median of 0.93 s before and 1.16 s after on CPU 0, and 1.9 s and 2.4 s on the others. The three runs of each overlap, and other fixes are in the second binary too.

**Left** `st_ctime` is that of the job's change until the next chip, which has that of the write-back. Linux cannot set one, and `stat` would have to wait for the host. So git may still read a file again that was written at the end of a second, and `git diff-index` may call it changed. An `O_TMPFILE` changes its number at its first link.
