# ak11: `mlock` gave no memory, and lowered limits on IPC objects miscounted

**How it showed.** `mlock` succeeded for pages that could not be had. Under a `msgmni` of 5, a namespace made 7 queues.

**Found by** its author, who had written it down as a limit.

**Cause.** `mlock` only marked its range. A limit bounded the indexes, which are dealt out to the kernels.

**Fix.** `mlock`, `mlock2`, `mlockall` and a locked `mmap` touch their pages. Under a lowered limit, objects are made one at a time, after a count.

**Test.** `locked_pages_are_resident` in guest/tests/advice.c, and `lowered_limit_counts_the_objects_that_there_are` in namespaces.c. Both failed before, and so did `mlockall_makes_what_there_is_resident`.

**Cost.** Locked pages count as memory at once. Making an object under a lowered limit asks every kernel.
