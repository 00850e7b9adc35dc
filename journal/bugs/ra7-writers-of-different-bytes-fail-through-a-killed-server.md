# ra7: a killed server made conflicts of writes to different pages

**Showed** A job had rewritten 2 MiB of a file. The host wrote another page as the server was killed. The status was 125, with three to six copies of the file.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The ledger had no view of over 1 MiB. With no view, each waiting write was a conflict of its own.

**Fix** The ledger has as many views as the server does, 256 and 64 MiB, while its disk has 1 GiB free. One edit of the host's is copied once. Sums of blocks lost: they cannot merge two writes to one page, which the live server can.

**Tests** `TestALargeViewOutlastsItsServer`, `TestOneVersionOfTheHostsIsKeptOnce`.

**Cost** Writes in place go to the ledger too, until a view has 64 MiB. A job that rewrites 48 MiB in place took 1.0 to 1.5 s, against 0.8 to 1.7 s, in three runs on a busy machine.

**What is left** A server that dies between its record of a write and the write: see [cf2](cf2-a-new-server-has-no-view.md).
