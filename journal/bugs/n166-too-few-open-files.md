# n166: the limit of open files that Rookery asked for was too low

**How it showed.** Under just the `ulimit -n` that it had named, keepers ran out of descriptors when a job ran on every kernel and the instances were killed. On 256 kernels their logs had "too many open files" 5,742 times.
On 100, a keeper stopped its replicas, saying that its disk had failed. They went on later, and no result was wrong.

**Found by** a tester of the fix of [n149](n149-instances-share-their-memos.md), which is not the cause.

**Cause.** The check allowed two descriptors for each instance. A keeper has a socket for each of three lanes, and files for the kernels that it keeps. On 1,000 kernels one held 2,883, where 2,144 had been asked for.

**Fix.** It asks for three and a third. The third is measured, and no bound. Under the new limit the same runs on 100 and 256 kernels lacked none.

**Test.** "low limits" in `TestRefusalsSayWhy` has the new figure. It does not run a chip at that limit.

**Cost.** 256 kernels need a hard limit of 1,005 and not 656, and 1,000 need 3,485. Eight need 158, of which a keeper was seen to use 63.
At first it counted a keeper's sockets to itself too, and so refused the limit of 160 under which c8 had shown.
