# n79: TCP had no send buffer

**How it showed.** A program that wrote 1 MiB to a connection before it read the other end hung, where Linux takes over 2 MiB. `SO_SNDBUF` read back a size that a socket did not take.

**Found by** two testers of the core.

**Cause.** A sender had only the room of the receiver's buffer.

**Fix.** It has its own on top: what it has set, or else 2 MiB. As Linux does when memory is short, it does without while its kernel holds 16 MiB in pipes and sockets, or a quarter of what it may. ([n93](n93-corners-of-tcp.md) has since dropped the 16 MiB.)

**Test.** `tcp_takes_a_large_write_that_nobody_reads`, in guest/tests/socket.c.

**Cost.** Up to 16 MiB more on a kernel whose readers are slow, and in its checkpoints.
