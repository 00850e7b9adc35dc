# n93: corners of TCP differed from Linux

**How it showed.** A non-blocking `connect` to a closed port gave `ECONNREFUSED` at once, where Linux gives `EINPROGRESS` and tells the outcome later. A listener answered `FIONREAD` with 0, and not `EINVAL`.
A `shutdown` before a `connect` fails on both, but on Linux it shuts the socket all the same. After a `connect` to `AF_UNSPEC`, `getsockname` gave port 0. And once a kernel held 16 MiB in pipes and sockets, a sender had only the receiver's
buffer, so a program that wrote 1 MiB to each of 17 connections before it read any hung.

Beside those, a second `connect` gave 0 for a connection that had been reset since the first, and `splice` gave `EPIPE` for `ECONNRESET`. `sendfile` could swallow a reset, as `write` did in [n92](n92-long-write-swallows-a-reset.md).

**Found by** the authors of the fixes of n29, n78 and n79. The others came from 20,000 random sequences of nine calls on one connection, run on Linux and here.

**Cause.** A connection is made or refused within the call, a socket that was not connected kept no state of one, and the bound was a constant.

**Fix.** A refused socket is shut, and keeps its error until a `connect` reports it. To be shut for writing and to have sent the end are two things now. The constant is gone: a sender has a buffer of its own
until its kernel holds a sixteenth of its memory in buffers, as with Linux's `tcp_mem`. That is 256 MiB on the default chip, and less on a host that is short of memory.

A socket that is shut down while a refusal or a reset is still to be reported could connect or listen again. Now it gives `EINVAL`, as on Linux, until a `connect` to `AF_UNSPEC`.
Linux also holds small segments back for a moment. That only delays them, and is left out on purpose.

**Test.** `a_connect_that_may_not_block_is_refused_later` and the four cases after it, in guest/tests/answers.c; `many_connections_take_large_writes_that_nobody_reads`, in guest/tests/socket.c.

**Cost.** A kernel whose readers are slow can hold that much more, and so can its checkpoints. A socket has one more field in them.
