# n61: hard links came back as copies, with no word

**How it showed.** A job linked a file between its folder and a file system that the host had mounted inside that. The names came back as two files, and nothing said so. So they did on one file system, if a `statx` of the client's failed.
**Found by** a tester of the clients.

**Cause.** Only a later name that went to another mount was checked, and not one whose first had gone there. A mount that could not be told was taken for another.

**Fix.** Both orders get the note. Where the mount cannot be told, the device decides.

**Test.** `TestAHardLinkBetweenTwoMountsIsSaidToBeACopy`. The failing `statx` was checked by hand, with `strace -e inject`. **Cost.** None.
