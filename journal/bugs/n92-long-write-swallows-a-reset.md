# n92: a long write swallowed the reset of its TCP connection

**How it showed.** The peer closed while a `write` or `send` was part of the way. That call returned its count. The next `read` then found a clean end, and the next `write` got `EPIPE` and `SIGPIPE`. Linux gives either `ECONNRESET`.

**Found by** a tester of the fixes of n29 and n78.

**Cause.** A write is made in pieces. A later piece took the socket's error, which the call could no longer report.

**Fix.** A piece says that it `Continues` a call, and then leaves the error where it is.

**Test.** `a_reset_outlasts_the_write_that_it_cuts_short`, in guest/tests/socket.c.

**Cost.** One more field in two messages.
