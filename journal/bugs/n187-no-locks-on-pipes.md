# n187: a pipe, a FIFO, a socket or a terminal could not be locked

**How it showed.** `flock` and the locks of `fcntl` gave EINVAL. GNU make 4.3 locks its stdout for `--output-sync`, and so mixed its output.

**Found by** an independent tester.

**Cause.** Locks were filed under a file of the tree, and these have none.

**Fix.** Each is given a name for its locks when the first is asked for (`fs.StreamLocks`). Both ends of a pipe, all opens of a FIFO, and all opens of a terminal's slave share it. A job's standard streams have one each.

**Test.** `pipes_sockets_and_terminals_can_be_locked` and `output_of_a_job_can_be_locked` in guest/tests/locks.c.

**Cost.** One more field in a checkpoint for each.

## Files with no name
**How it showed.** An eventfd, an epoll and the like still gave EINVAL, and each master of a terminal had its own locks.

**Fix.** As on Linux, every eventfd, epoll, timerfd, signalfd and inotify has its locks under one name, and so has every master (`fs.AnonymousInode`, `fs.PtmxInode`). The pidfds of a process share theirs, and so do the opens of a message queue.

**Test.** `files_with_no_name_share_the_locks_of_their_inode`, in guest/tests/locks.c.

**Cost.** Those two names are kept at kernel 0. A process that has taken a record lock asks there when it closes such a file, as it asks the keeper of any file's locks.

An independent attack held locks on each of these kinds of file against Linux, across kernels and after the holder was killed, and found nothing.
