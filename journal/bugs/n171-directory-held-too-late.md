# n171: a directory could cease to exist after it had been entered or opened

**How it showed.** In `a_working_directory_outlives_its_name_and_knows_its_parents`, on a few seeds in a thousand: `chmod(".")` gave `ESTALE` in a removed working directory,
or the second `chdir("..")` out of two removed directories gave `ENOENT`.

**Found by** the full test run, after the fix of n33.

**Cause.** A kernel that has no grant of a file's attributes holds the file by sending its home a pin, and nobody waited for that. `chdir` and the `open` of a directory need no grant, so they returned with the pin on its way.
An `rmdir` from a third kernel could get to the home first, and find the directory unused. In the second failure, `chdir("..")` gave up the child while the parent's pin was on its way, and the child was all that kept the parent alive.

**Fix.** A new reference is kept back until the file's home has answered a request that follows the pin (`Holding`, in fs/use.go). If the file is gone by then, its name is looked up again, or the call gives `ENOENT`.
That covers `chdir`, `fchdir`, `chroot`, a job's first directory and `open`, also of a regular file or a device whose grant is recalled just as it arrives. The old working directory is given up only afterwards.
`fork` copies a reference that is already safe.

**Test.** `directory_is_held_when_chdir_returns`, `directory_is_held_when_open_returns` and `removed_parent_is_held_before_its_child_is_left`, in `TestEffectsComeFirst`. They delay the pin by breaking its link.

**Cost.** One round trip to enter or open a directory that a job has made on another kernel, unless its attributes are granted. So those calls wait while that kernel is cut off. One new request, `askAlive`.
