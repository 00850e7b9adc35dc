# ap2: `-L ../sysroot` named another folder

**How it showed.** The working folder had been entered by a symbolic link. 0b1bbdee has it too.

**Found by** a model that checked the promises at 6d5399bb.

**Cause.** `filepath.Abs` removes `..` by its spelling.

**Fix.** `hostfile.Abs`, as for `--dir`.

**Test.** `TestTheEmulatorDoesAsQemu`, "a sysroot above a link".

**Cost.** None.
