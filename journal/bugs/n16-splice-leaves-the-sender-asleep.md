# n16: a `splice` that emptied a full socket left its sender asleep for ever

**How it showed.** A process wrote more than `SO_SNDBUF` to a unix socket, and another spliced it to a pipe on another kernel. Both hung. **Found by** the author of the fix for [x4](x4-sockets-after-the-peer-has-gone.md), by reading.

**Cause.** Bytes that a splice holds still take up room. The sender was woken when they were taken, found no room, and slept again. When they had been written, the splice woke those who wait on its source, and a connection's sender waits on the other end.

**Fix.** The source is told (`Source.MadeRoom`), and wakes whom a read would.

**Test.** `a_splice_that_empties_a_socket_wakes_its_sender`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** None.
