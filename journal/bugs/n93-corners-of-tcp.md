# n93: five corners of TCP differ from Linux

**How it shows.** A non-blocking `connect` to a closed port gives `ECONNREFUSED` at once, where Linux gives `EINPROGRESS` and tells the outcome later. A listener answers `FIONREAD` with 0, and not `EINVAL`.
A `shutdown` before a `connect` fails on both, but on Linux it shuts the socket all the same. After a `connect` to `AF_UNSPEC`, `getsockname` gives port 0. And once a kernel holds 16 MiB in pipes and sockets, a sender has only the receiver's
buffer, so a program that writes 1 MiB to each of 17 connections before it reads any hangs. No byte is lost in any of them.

**Found by** the authors of the fixes of n29, n78 and n79, and repeated by a tester of those.

**Cause.** A connection is made or refused within the call, a socket that is not connected keeps no state of one, and the bound keeps checkpoints small.

Still open: all five. A fix is possible for the first four, and was not tried. The last is the price of [n79](n79-tcp-has-no-send-buffer.md)'s bound. Linux has such a bound too, but a far higher one.

**Test.** test/open/n93-corners-of-tcp, which is expected to fail.
