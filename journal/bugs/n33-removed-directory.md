# n33: a directory that was removed while open lost its mode, owner and times

**How it showed.** `fstat` gave mode 755, root and time 0, and `fchmod` gave ESTALE.

**Found by** a tester of the core.

**Cause.** Only regular files and FIFOs were kept alive by being open.

**Fix.** So now is a directory, and whatever `O_PATH` opens.

Still open: a working directory that has been removed, and a device node that has been removed while open, still show those made-up attributes. A working directory is a plain value that is copied at each fork and move, and has no count. Giving it one has not been tried.
And `..` in any removed directory gives `ENOENT`, where Linux leads to its last parent (**found by** a tester of the fix). That entry goes with the directory's names. To keep it in the inode would serve only an open directory, and not a working one, which is the case that users meet, so that has not been tried either.
A directory that came with a folder has no count, so a watcher gets its `IN_DELETE_SELF` at the `rmdir`, and not at the last close.

**Test.** `a_directory_that_is_open_outlives_its_name`, in guest/tests/answers.c.

**Cost.** Two more messages, for which nobody waits, to open and close a directory that a job has made on another kernel.
