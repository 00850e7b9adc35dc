# n144: a lost file halted a kernel, though a living instance had it
**How it showed.** The stores and the spares were emptied under a job, and nothing was killed. On three hosts, the job then moved to another host's kernel, which halted. On one host, its instance was paused, and the heir halted 15 s later.

**Found by** an independent tester of the fix of [e15](e15-damaged-store-file-kills-the-chip.md).

**Cause.** Only the instances of the same host were asked to put a file back, and one that did not answer, or could not write to the store, counted as one that lacks it.

**Fix.** The other hosts are asked to ask theirs. While any instance is silent, or says that it has the file and the store cannot take it, a kernel that cannot do without the file asks again (`store.ErrNotYet`), and its log says why.
A call that can fail still gets `EIO`.

**Test.** `TestAFileIsPutBackByAnotherHost`, `TestAnHeirWaitsForTheFileOfAPausedInstance`.

**Cost.** Hosts have one more errand. A call on a lost file asks every host, and waits up to 30 s if instances are paused on two.
