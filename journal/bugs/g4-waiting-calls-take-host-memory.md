# g4: waiting calls took host memory that no limit counted

**How it showed.** One `epoll_wait` on nested epolls, or a few threads in `poll` or `mq_timedsend` on one shared buffer, took gigabytes in a job of 64 MiB.

**Cause.** What a waiting call keeps was charged to nobody. Nor were record locks, or the watches of inotify.

**Fix.** All these are paid for from the share of a kernel's memory that open files use (`caps.Bill`). A call pays for what it keeps beyond 64 KiB, and fails with ENOMEM if there is no room. An epoll's items pay for one wait, and each other that is under way pays for its own copy.
A file's locks beyond 16 are refused with ENOLCK, and watches with ENOSPC.
A wait with a timeout of 0 keeps little, but could still look at one epoll by 4,096 paths. So the epolls in an epoll divide a bound on items among them (`mostPeeked`), beyond which it is ENOMEM too.

**Test.** `TestWhatWaitingCallsKeepIsPaidFor`, in internal/kernel.

**Cost.** Very large waits can now fail on a chip with little memory. Checkpoints have the bills.
