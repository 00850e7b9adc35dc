# c12: `salvage` gave up on files that were whole on every disk

**How it showed.** Nothing was salvaged of a kernel that had halted while it computed. A path longer than PATH_MAX, or a large sparse file, ended the run before the later jobs.

**Found by** the search for bugs at a93e484.

**Cause.** The second replay ran its last window in full, and met the same panic. Files were written by whole paths, holes as zeros, and any error ended everything.

**Fix.** The second replay stops at the last tick that went well. Failing that it takes the checkpoint alone, and then another seat's log. Files are written through descriptors of their folders, and holes
are skipped. What cannot be written, a file that is too large for the disk included, is named as lost, and the rest goes on.

**Test.** `TestAHaltedKernelIsSalvaged` in internal/sim, and `TestSalvageGetsPastDeepFoldersAndHoles` in test.

**Cost.** None.
