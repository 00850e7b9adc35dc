# ca1: a server raised no banner while its user had many files in sockets

**How it showed.** Without root, and with 300 locks held by other jobs, a paused client with `ulimit -n 256` cost a job its lock. The status was 125. It came with the fix of by1.

**Found by** a model that tried to break the fixes of by1 and bq1.

**Cause.** Linux refuses to send a file once a user has more in sockets than the sender may open. The server then gave up its banner.

**Fix.** The server always keeps the locked file open, and also sends it if it can.

**Test.** `TestABannerIsUpThoughItCannotBeSent`. It was not shown on the real programs.

**Cost.** If the send fails, the banner of a killed server may go just before its last lock. A lock that is lost so is reported.
