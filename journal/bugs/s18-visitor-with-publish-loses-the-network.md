# s18: a visitor with `--publish` lost its job's network

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**How it showed.** `exec --in JOB --publish PORT` could not connect where the job could.

**Cause.** The visitor's rules replaced those of the job.

**Fix.** The two are joined. Each route keeps its own gateway, and the visitor's names get addresses that the job's do not have.

**Test.** `TestAVisitorWithANetworkKeepsThatOfItsJob`.

**Cost.** None.
