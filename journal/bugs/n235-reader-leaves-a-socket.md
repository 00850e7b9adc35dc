# n235: a reader who left a socket was taken for a failed output

**How it showed.** The output of `rookery exec yes` was a unix socket, as the pipes of ksh and of Node.js are, and its reader left. About every second time the command ended with 125 and `connection reset by peer`, and left the job on the chip. `run` gave 125 too.

**Found by** a tester of the clients.

**Cause.** Linux gives `ECONNRESET`, and not `EPIPE`, to a write that is waiting for room when the reader leaves.

**Fix.** On a unix socket that counts as the reader's leaving, so the job gets SIGPIPE. On a network it may be a failure, and still counts as one.

**Test.** `TestAReaderMayLeaveAUnixSocket`, in internal/client.

**Cost.** None.

An independent attack left the socket of `exec` and of `run`, and had 141 each time.
