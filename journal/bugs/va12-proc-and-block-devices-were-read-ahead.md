# va12: a file of /proc or a block device on stdin was read ahead

**How it showed.** A job read 10 bytes of `/proc/filesystems`, and the next command got none of the rest.

**Found by** a model that tested clients and streams at c3ad71be.

**Cause.** Such an input was neither looked into nor read by position, and was still sent as far as there was credit. So was `/dev/kmsg`.

**Fix.** Every such input is read once for each read of the job's, but for the five devices that lose nothing. Those that can seek are now [read ahead and given back](of4-stdin-from-proc-was-cut-short.md).

**Test.** `TestAJobTakesFromAFileOfProcOnlyWhatItReads`.

**Cost.** A round trip for each read of those.
