# n187: a pipe, a FIFO, a socket or a terminal could not be locked

**How it showed.** `flock` and the locks of `fcntl` gave EINVAL. GNU make 4.3 locks its stdout for `--output-sync`, and so mixed its output.

**Found by** an independent tester.

**Cause.** Locks were filed under a file of the tree, and these have none.

**Fix.** Each is given a name for its locks when the first is asked for (`fs.StreamLocks`). Both ends of a pipe, all opens of a FIFO, and all opens of a terminal's slave share it. A job's standard streams have one each.

**Test.** `pipes_sockets_and_terminals_can_be_locked` and `output_of_a_job_can_be_locked` in guest/tests/locks.c.

**Cost.** One more field in a checkpoint for each.

**Still open.** An eventfd, an epoll and the like still give EINVAL, which `rookery syscalls` says. On Linux all of those share one inode, and so do all masters of terminals. Here each master has its own locks. test/open/n187-no-locks-on-an-eventfd shows both.
