# n227: the audit's recorder waited for ever at a FIFO

**How it showed.** At e572d3d, in `mirrors` with seed 983570988, the history stopped after a minute, with the chip idle. The recorder was opening a FIFO that `mirror.c` had left in the folder of its run on the host's Linux.

**Found by** the audit itself.

**Cause.** The recorder's. It took for a plain file whatever had a mode that begins with `10` in octal, and a FIFO's is `10644`.

**Fix.** It asks for the file's type.

**Test.** `TestTheAuditReadsNoFIFO`.

**Cost.** None.
