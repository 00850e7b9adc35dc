# e10: a file that was missing from the store halted every job in its folder

**How it showed.** A cleaner removed one object. Each later job in that folder halted a kernel, though the folder was whole.

**Found by** the search for bugs at a93e484.

**Cause.** A remembered hash was believed without a look at the store.

**Fix.** A file whose object is missing is read again, for jobs and imports alike. A named image is checked for missing files before a chip is made, and any image before one is resumed or given a job. The bare image is then made again, and so is one from a folder with an absolute path.

**Test.** `TestAFileThatTheStoreHasLostIsTakenInAgain`, `TestAnImageThatHasLostAFileIsRefused`, `TestAnImageThatLosesAFileHaltsNoKernel`.

**Cost.** One lstat for each file of a folder or image.
