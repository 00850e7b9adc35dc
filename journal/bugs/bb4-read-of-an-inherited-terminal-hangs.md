# bb4: a read of `3</dev/tty` hung under `rookery riscv64`

**How it showed.** With stdin and stdout on that terminal too, the program never got the line. 0b1bbdee gave `EBADF`.

**Found by** a model that tested the clients and connectors.

**Cause.** The client takes each key for the job's own terminal, and the descriptor read the host's.

**Fix.** Such a descriptor is a copy of the job's stdin.

**Test.** `TestAnInheritedTerminalGetsTheKeys`.

**Cost.** It has the access mode and status flags of stdin.
