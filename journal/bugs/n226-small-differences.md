# n226: four small differences from Linux

**How it showed.**
- Two hard links to one symbolic link, in a folder that is taken in, are two files to the job.
- `tee` from a pipe in packet mode copies only the first packet. Linux goes on to the next.
- A `recv` of no bytes that must not wait, on a unix stream socket that holds only an urgent byte, gives `EAGAIN`. Linux gives 0.
- Keys are echoed after Ctrl-S has stopped a terminal's output, as [n32](n32-terminal-modes-pretend.md) says. Linux holds the echo back.

**Found by** an independent tester.

**Cause.** Not looked for.

**Test.** test/open/n226-small-differences, which is expected to fail. Its program passes on Linux.

**Still open.** All four. No fix has been tried.
