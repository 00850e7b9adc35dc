# n159: a receive of no bytes did not wait for a stream

**How it showed.** `recv` and `recvmsg` with no room for bytes gave 0 at once on an empty unix or TCP stream. Linux waits until there is something to read, or gives `EAGAIN`.

**Found by** an independent tester.

**Cause.** They had the short cut that Linux has only for `read`.

**Fix.** It is gone. A `read` of no bytes never reaches the socket.

**Test.** `a_receive_of_no_bytes_waits_for_some`, in guest/tests/socket.c.

**Cost.** None.

**Not covered.** If a timeout or a signal ends such a wait on TCP, Linux returns 0, and here it is `EAGAIN` or `EINTR`. A receive of no bytes does not pass over a unix socket's urgent byte, as Linux's does. No byte is lost in either.
