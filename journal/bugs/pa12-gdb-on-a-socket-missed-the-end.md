# pa12: gdb on a unix socket was not told how the program ended

**How it showed.** With `riscv64 -g SOCKET`, gdb reported a broken pipe, and `$_exitcode` was void.

**Found by** a model that tested real work at c3ad71be.

**Cause.** The connection was closed right after the last packet. gdb acknowledges a packet before it acts on it, and on a unix socket that write fails.

**Fix.** The stub waits for that acknowledgement, for gdb's close, or for five seconds.

**Test.** `TestGDBCanAcknowledgeTheLastPacket`.

**Cost.** A job whose gdb is stopped ends five seconds later.
