# n158: `writev` of no bytes sent an empty datagram, or raised `SIGPIPE`

**How it showed.** The peer of a datagram socket received a message that Linux does not send. On a stream whose peer had gone, the caller died of `SIGPIPE`, and a pending `ECONNRESET` was used up.

**Found by** an independent tester, who compared 720 transfers of no bytes with Linux.

**Cause.** It was treated as `write`. On Linux that reaches the socket, but the vector forms return 0 before they do.

**Fix.** So they do here (`caps.Write.Vector`).

That comparison leaves one kind of difference, which POSIX allows and which has no effect: whether a read or write of no bytes reports an error.
It gives 0 here and an error on Linux for an eventfd, a timerfd, a signalfd, an inotify descriptor and /dev/full, and the other way round for `readv` of a directory.

**Test.** `writev_of_no_bytes_does_not_reach_the_socket`, in guest/tests/socket.c.

**Cost.** None.
