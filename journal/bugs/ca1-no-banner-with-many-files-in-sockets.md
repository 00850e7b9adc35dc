# ca1: a server raised no banner while its user had many files in sockets (open)

**How it showed.** Without root, and with 300 locks held by other jobs, a paused client with `ulimit -n 256` cost a job its lock. The status was 125. It came with the fix of by1.

**Found by** a model that tried to break the fixes of by1 and bq1.

**Cause.** Linux refuses to send a file once a user has more in sockets than the sender may open. The server then gave up its banner.

**Fix.** None yet. To keep the locked file open if the send fails passed a unit test, but was not shown on the real programs. by1's fix stays, since its race needs no unusual limit.

**Test.** None yet.

**Cost.** None.
