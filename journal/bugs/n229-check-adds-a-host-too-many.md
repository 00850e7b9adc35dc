# n229: `check --hosts 5` on five kernels never ended

**How it showed.** At e572d3d it said nothing for eight minutes, and on a second run for six. The log of the host that it had added said "there are 6 hosts for only 5 cores".

**Found by** running it with the default number of kernels.

**Cause.** The checker's. Each `swap-host` added a name to the chip file, which may have no more than there are kernels. So the new host refused to start, and the checker waited for it.

**Fix.** Once the file is full, the new host has an empty folder and the name of the one that has left.

**Test.** `TestCheckSwapsAHostThoughEachKernelHasOne`.

**Cost.** None.
