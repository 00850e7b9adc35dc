# va8: a host's program that used the terminal was stopped for good

**How it showed.** It read `/dev/tty`, and no Ctrl-C ended the command.

**Found by** a model that tested `rookery riscv64` at c3ad71be.

**Cause.** It was in the background of the host's terminal, and nobody saw it stop.

**Fix.** It gives the terminal up before it starts, so `/dev/tty` does not open. A session of its own lost, since its `setpgid` would then fail. A stopped program is continued after a signal that asks for its end.

**Test.** `TestAHostsProgramCannotBeStoppedByTheTerminal`.

**Cost.** On a terminal each is started by way of this binary, which takes some milliseconds.
