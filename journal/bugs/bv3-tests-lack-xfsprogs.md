# bv3: `./test.sh` did not install a package that its tests need

**How it showed.** On a fresh machine, `TestRandomCallsComeOutAsOnLinux` failed for want of `mkfs.xfs`.

**Found by** a model that ran the tests at 1ab65d8f.

**Cause.** The package had been installed apart from the script, on the machine where the test was written.

**Fix.** test.sh lists xfsprogs. Every other program that a test names in `need.Programs` was found on the fresh machine.

**Test.** That test.

**Cost.** None.
