# n156: /proc/PID/fd/N called a file deleted while it was being renamed

**How it showed.** With no fault. One process renamed an open file back and forth, and half of another's `readlink`s ended in " (deleted)".

**Found by** an independent tester, who attacked the fix of [n131](n131-proc-shows-an-old-name.md). It came with that fix.

**Cause.** A rename changes the names first, and tells the inode afterwards. In between, no name that the link knew led to the file.

**Fix.** An inode notes whether any name of it has been removed. If none has, the link shows the last name that it knows, with no mark, as it would have before the rename.

**Test.** `file_that_is_being_renamed_is_not_deleted` in guest/tests/opens.c fails without the fix.

**Cost.** One more field in an inode, and in the answer that gives its new name.

**Not covered.** By the code, the mark can still show during the first rename of a file that came with the job's folder. That belongs with what is open of n131.
