# n177: the audit took a kernel that had been moved for one behind a cut

**How it showed.** At afb12cc, in `hosts-crash` with seed 336998392, the judge said that a guest still ran 13 s into a cut (P12).

**Found by** the independent audit.

**Cause.** The recorder's. By the instances' logs, the majority took kernel 9 over 1.2 s into the cut, removed the silent host, and gave the kernel to a new instance 9 on another host. The recorder knew instances only by their numbers.

**Fix.** It also asks which host the instance is on.

**Test.** `TestTheAuditTellsAMovedKernelFromOneBehindACut`, in test. And an independent checker ran the scene again, and the recorder still found the kernels that were behind a cut.

**Cost.** None.
