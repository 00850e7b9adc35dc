# n181: a pipe that held bytes looked empty, or ended, during a tee or splice

**How it showed.** While one process called `tee` from a pipe into one of another kernel, FIONREAD gave 0, and `poll` gave POLLHUP without POLLIN. An event loop takes that for the end.

**Found by** an independent tester.

**Cause.** A splice takes the bytes out while its write is under way, and puts back those that stay. Reads waited for that, and these calls did not count them.

**Fix.** They count as unread until the splice ends, in a pipe, a socket and a job's stdin.

**Test.** `pipe_holds_its_bytes_throughout_a_tee` in guest/tests/pipe.c. Sockets and stdin have none.

**Cost.** None.
