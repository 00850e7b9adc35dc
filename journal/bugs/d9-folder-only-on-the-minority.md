# d9: a job that was begun on the minority side halted a kernel

**How it showed.** Two of five hosts were cut off and removed. A job begun there started after the heal, and a kernel halted for want of its files.

**Found by** the search for bugs at a93e484.

**Cause.** One other host was enough for a copy, and a kernel asked only the present members.

**Fix.** A folder is secured only when half of the members have it, which meets every majority that could go on without them. A kernel also asks the hosts that were lost and are still wanted, and waits while any of them is silent. Hosts compare their lists every few seconds, so a later member gets it too.

**Test.** `TestAFolderIsNotSecuredOnAMinority`, `TestAKernelAsksHostsThatWereLost`.

**Cost.** From five hosts up, a job waits for more copies.
