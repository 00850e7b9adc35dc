# n204: `salvage` split hard links

**How it showed.** Two names of one file came out as two files.

**Found by** an independent tester.

**Cause.** Each name was written by itself.

**Fix.** A later name is linked to the first, within the job's folder or one mount. Where the disk refuses the link, it gets a copy as before.

**Test.** `TestSalvageKeepsHardLinks` in test.

**Cost.** None.
