# ak7: `lseek` and `sendfile` differed for eventfds, sockets and pipes

**How it showed.** `lseek` of an eventfd, epoll, timerfd, signalfd or inotify gave `ESPIPE` for 0. `sendfile` wrote to an eventfd, and refused to fill a pipe from a socket, or one with `O_APPEND`.

**Found by** a model that tested the kernel and the core at 0b1bbdee.

**Cause.** Their checks were written for regular files.

**Fix.** `caps.Unmoved`, and Linux's rule for a pipe in `sysSendfile`. They came from trying both calls and `splice` with 23 kinds of file, in every pair, beside Linux.

**Test.** Two cases in guest/tests/refusals.c, which failed before.

**Cost.** None.

**What still differs there.** A terminal cannot be spliced from. Some calls on `/dev/full`, a pidfd, a namespace's file or a file of `/proc` fail with another error than on Linux.
