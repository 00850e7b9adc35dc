# n162: a job that gave a directory one mode through two mounts was told of a conflict
**How it showed.** With two mounts of one folder, `chmod 770 /a/d /b/d` ended with "conflict: d changed on the host while the job ran, so it keeps its mode of 750". The mode was 770, and the host had done nothing.
A directory with mode 555, which the job wrote in through the first mount and gave another mode through the second, did not get that.

**Found by** an independent tester of the fix of [n125](n125-closed-directory-is-filled-first.md), which brought the first case.

**Cause.** While it is filled, a directory has a mode of the installer's choosing. The installer of the second mount took that for the host's.

**Fix.** A job's installers share the modes that directories are to get in the end, and compare those. To excuse the narrowed mode itself would have overridden a `chmod 750` of the host's.
If the two mounts give different modes, the first stays, and that is told as a conflict.

**Test.** `TestAModeThatAJobGivesThroughTwoMounts`. **Cost.** One more `stat` for each directory that comes back.
