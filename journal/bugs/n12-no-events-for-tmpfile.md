# n12: a file of `O_TMPFILE` gave no inotify events

**How it showed.** A watch of a directory saw nothing of the open, the writes or the close of such a file in it. Linux tells of them under the name `#INODE`. **Found by** a tester of the fixes.

**Cause.** The open file knew no directory and no name.

**Fix.** It has both. The name is marked so that it is never looked up, and counts as removed for `IN_EXCL_UNLINK`, even after a `linkat`, as on Linux. `/proc/PID/fd` shows the number too.

**Test.** `a_file_with_no_name_is_told_of_by_its_number`, in guest/tests/answers.c, which `TestEachCase` simulates. It passes on Linux 7.3 too.

**Cost.** None.
