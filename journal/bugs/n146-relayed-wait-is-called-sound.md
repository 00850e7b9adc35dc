# n146: a wrong modelled time was still called sound, if the flag's setter had itself waited

**How it showed.** A process on a slow core writes to a pipe. A thread of another process reads that, and sets a flag for which its sibling waits with no call. A job of 2 s was modelled at 1.3 s, with no mark.

**Found by** a tester of the fix of [k27](k27-unseen-wait-is-called-sound.md).

**Cause.** That fix holds threads that share memory to each other's pace. But one that waits has no pace, and held nobody up.

**Fix.** In one more playing, what a thread ran after such a neighbour was woken on the host must wait until that one is woken on the chip (`followNews`, in internal/insight/memory.go). If the job then takes a tenth longer than the least, it is unsound.

It is a test and no proof. Only the last four such wakes before a thread's next call are followed, and the host is taken to have run it at an even pace between its calls.
Three jobs were written to get past that, with a third thread that hears up to 30,000 times from elsewhere. Each was marked in every run, so no job is known that shows it.
The guess is tried alone. On top of k27's, it called cargo's build of ripgrep unsound, which runs on different hosts have shown to be right.

**Test.** `TestNewsThatMayBeRelayedThroughMemoryIsUnsound`, in internal/insight.

**Cost.** One more playing for a job with threads, and some more steps in its script. A job is also marked if one thread waits for slow input while another does long work that does not depend on it.
The events of one run of `modelled-cargo` give 32.9 s, and 34.2 s in this playing, where 35.9 s would be unsound.
