# A salvage dropped all volumes with one kernel

**How it showed.** With every log of the registrar gone, `chip.archive` had no file of any volume, though other kernels had them. The loss was named.

**Found by** a model that read the code of give-up, restore and salvage at 0b1bbdee.

**Cause.** The search began at the volumes' top directories, which that kernel has with their names.

**Fix.** Each directory knows its parent and its own name. So those whose parent is the top of a volume are found on the other kernels, and go into a volume `lost-N`.
A file that is directly in a top has lost its name with that, and is not saved.

**Test.** `TestAVolumesDirectoriesOutlastTheKernelThatNamedIt`.

**Cost.** One pass over all directories, only after that loss.
