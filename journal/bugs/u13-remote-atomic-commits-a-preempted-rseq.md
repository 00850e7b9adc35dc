# u13: a remote atomic committed a preempted restartable sequence

**How it showed.** About one commit in 20,000 had been overtaken by another thread of its CPU.

**Found by** a model that tested the kernel and the core at 0b1bbdee.

**Cause.** The last instruction was sent to the page's home, and the thread left the core meanwhile.

**Fix.** A thread that may be in a sequence takes an ordinary fault, after which the sequence aborts.

**Test.** `TestARestartableSequenceIsNotOvertakenOnACrowdedPage`. At 0b1bbdee 8 seeds of 8 failed.

**Cost.** Such a sequence fetches a crowded page.
