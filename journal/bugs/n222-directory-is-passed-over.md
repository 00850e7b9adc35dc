# n222: a copy-back left a directory with the wrong mode and time after one failed `open`

**How it showed.** A job made a directory of mode 555, and gave it a time. The client's last `open` of it failed with `EIO`. `exec` ended with 0, said nothing, and left it at 755 with the time of the copy.

**Found by** an independent tester of the fix of [n217](n217-directory-is-left-private.md), with calls that fail.

**Cause.** `directories.settle` took any directory that it could not open for one that the host had removed.

**Fix.** The copy-back fails, unless the directory is gone or the host has shut it. The chip keeps the job, and `attach` sets both.

**Test.** `TestADirectoryThatCannotBeOpenedAgainIsNotPassedOver` in internal/client.

**Cost.** None.
