# k27: a report could call a wrong modelled time sound

**How it showed.** A thread on a fast core waits for a flag that one on a slow core sets. On the host both run at one pace, so the flag is set when it is first read. A job of 2 s was modelled at 1.3 s, with no mark.

**Found by** its author, who had written it down as a limit.

**Cause.** The wait makes no call. Change that job so that it does something else if the flag is clear, and it does take 1.3 s, with the same run on the host. So the right time cannot be known, and to mark every job with threads had seemed the only safe way.

**Fix.** But a run does bound it. In lockstep no thread got far ahead of another, so the job is possible on the chip at that pace whoever waits for whom. The script is played once more with the threads that share memory held to it (internal/insight/memory.go),
and is unsound if that takes a tenth longer than the least. Those are a process's threads, and all processes that have a shared mapping. Within one quantum the host ran them in any order, so the first that they spend together counts twice.

It is a test and no proof. Threads that could only have run one after another, many times over and each time within one quantum, are still taken to run side by side for the rest of a long stretch together.
Work that a runtime such as Go's hands out by the host's clock is another matter: [reports.md](../../docs/reports.md) says that it can be modelled too slow.

**Test.** `TestAnUnseenWaitIsUnsoundWhereItWouldMatter`, in internal/insight.

**Cost.** One more playing for a job with threads. Some right times are now called unsound: those of threads on cores of different speeds where the faster decides the time, and of threads that run together only briefly.
The six static jobs of `TestModelledTime` are still sound on big and little cores.
Testers found that it called too much unsound, `rookery bench modelled-cargo` included ([n143](n143-equal-threads-are-called-unsound.md)), and that it missed a flag whose setter had itself waited ([n146](n146-relayed-wait-is-called-sound.md)).
