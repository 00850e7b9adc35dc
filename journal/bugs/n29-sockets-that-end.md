# n29: the end of a socket left others waiting, or passed for a clean one

**How it showed.** A `shutdown` did not wake the reader of a UDP socket with no peer. A sender to a TCP peer that was shut both ways waited for ever. A client that was never accepted read a clean end. `getpeername` and `shutdown` succeeded after a reset. On TCP, `MSG_TRUNC` wrote to the buffer, `MSG_PEEK` ignored `MSG_WAITALL`, and two binds with `SO_REUSEADDR` were refused.

**Found by** a tester of the core.

**Cause.** A socket knew only which of its directions were shut, and not whether the other end had finished or reset. A port's home did not know who listened.

**Fix.** A TCP socket keeps both facts, and the calls go by them. A listener that stops tells those that it has not accepted. A `listen` after `SO_REUSEADDR` asks the port's home.

Of 12,000 random sequences of calls, those that differ from Linux now shut a TCP socket that was never connected, ask a listener for `FIONREAD`, or are told the outcome of a non-blocking `connect` by another call. Those are [n93](n93-corners-of-tcp.md).

**Test.** The five cases from `shutdown_stops_a_udp_reader` on, in guest/tests/socket.c.

**Cost.** Two new messages. Such a `listen` takes a round trip.
