# K75: the host can start a program that a job has open for writing (open)

**Found by** a model that listed the manual's limits at 0b1bbdee.

**Shows** Linux would refuse the host with `ETXTBSY`. Here the program starts, the job's next write cannot be made, and the command keeps the job's version elsewhere and ends with 125.

**Cause** The server holds such a file by `O_PATH`, and opens it for writing only for each change.

**Rejected, by reading** To keep it open for writing. Linux then refuses the server every lease, by which it learns whether the host writes the file too ([aq7](aq7-hosts-nonblocking-open-fails.md)).
And all output would have to wait for each earlier close, or the host could not run what a job had just built.

**Test** It is [open](../../test/open/K75-host-runs-what-a-job-is-writing).
