# n285: `salvage` gave nothing of a job whose index was lost

**How it showed.** Every copy of the index of a job's folder was removed while the chip was down. `salvage` named the whole folder as lost and ended with 1, though a checkpoint had the files that the job had made.

**Found by** a tester of the operator's tools.

**Cause.** It read a directory's attributes and old names from the index before it looked at the new names.

**Fix.** Without the index a directory has only its new names, and is named as incomplete (`Remains.lacksIndex`).

**Test.** `TestSalvageGivesNewFilesThoughTheIndexIsLost` in test.

**Cost.** None. What lies under a name that only the index had is still lost. And a replay cannot pass a window that read the index ([e15](e15-damaged-store-file-kills-the-chip.md)), so what that kernel did
after its last checkpoint may be lost too, for later jobs as well. `salvage` then names the kernel, and ends with 1.

An independent attack lost the index of a job that had renamed files and directories and written to a mounted folder. It got all that a new name leads to, and the rest was named as incomplete, with status 1.
