# n219: a client that was stopped and continued left its terminal in the shell's modes

**How it showed.** `rookery exec cat` was stopped by a signal from elsewhere, and brought back with `fg`. Each line was then echoed twice, keys reached the job only a line at a time, and Ctrl-D did not end the job's input, so `cat` never ended.

**Found by** an independent tester.

**Cause.** A shell puts its own modes on the terminal when its command stops. The client made it raw only once.

**Fix.** On SIGCONT a client that has taken the terminal, and is in the foreground, makes it raw again. It also sends the size, which may have changed meanwhile.

**Test.** `TestATerminalIsTakenAgainAfterAStop` in test. The size has no test.

**Cost.** None.
