# n159: a receive of no bytes did not wait for a stream

**How it showed.** `recv` and `recvmsg` with no room for bytes gave 0 at once on an empty unix or TCP stream. Linux waits until there is something to read, or gives `EAGAIN`.

**Found by** an independent tester.

**Cause.** They had the short cut that Linux has only for `read`.

**Fix.** It is gone. A `read` of no bytes never reaches the socket.
Two corners followed, both as on Linux. If a timeout or a signal ends such a wait on TCP, the call returns 0. And it passes over a unix socket's urgent byte.

**Test.** `a_receive_of_no_bytes_waits_for_some` and the two cases after it, in guest/tests/socket.c.

**Cost.** None.
