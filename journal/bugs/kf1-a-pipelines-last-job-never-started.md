# kf1: a job that had not begun never started beside idle ones that filled the pool

**How it showed.** `--memory 290m` that used 280 wrote into `--memory 20m`, on a pool of 300 MiB. The second stayed queued, and the first waited for it.

**Found by** a model that tried the fix of nb2.

**Cause.** Only a job that had some memory already could be given a debt.

**Fix.** When all that have memory are idle, the next starts with a sixteenth of the pool, and is parked if it needs more. That ends once twice the pool has been given out, so a queue of servers cannot run up a debt without bound.

**Test.** A scene of `TestIdleJobsHoldUpNobody`.

**Cost.** Beside idle servers that fill a host, queued jobs now run one at a time, from the disk.
