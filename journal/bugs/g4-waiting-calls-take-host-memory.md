# g4: waiting calls took host memory that no limit counted

**How it showed.** One `epoll_wait` on nested epolls, or a few threads in `poll` or `mq_timedsend` on one shared buffer, took gigabytes in a job of 64 MiB.

**Found by** the search for bugs at a93e484.

**Cause.** What a waiting call keeps was charged to nobody. Nor were record locks, or the watches of inotify.

**Fix.** All these are paid for from the share of a kernel's memory that open files use (`caps.Bill`). A call pays for what it keeps beyond 64 KiB, and fails with ENOMEM if there is no room. An epoll's items pay for one wait, and each other that is under way pays for its own copy.
A file's locks beyond 16 are refused with ENOLCK, and watches with ENOSPC.
A wait with a timeout of 0 keeps little, but could still look at one epoll by 4,096 paths. So the epolls in an epoll divide a bound on items among them (`mostPeeked`), beyond which it is ENOMEM too.

At first all was charged on one kernel only (**found by** a tester of the fix). But a message that waits for room is at its queue's home too, so senders on many kernels could fill that one: it is now paid for there as well.
And every kernel keeps every watch. So each counts them all as its overhead, and a watch is refused if the smallest kernel has no room for it.

**Test.** `TestWhatWaitingCallsKeepIsPaidFor` and `TestWhatIsKeptForAnotherKernelIsPaidFor`, in internal/kernel.

**Cost.** Very large waits can now fail on a chip with little memory. Checkpoints have the bills.
