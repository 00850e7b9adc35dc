# n146: a wrong modelled time was still called sound, if the flag's setter had itself waited

**How it showed.** A process on a slow core writes to a pipe. A thread of another process reads that, and sets a flag for which its sibling waits with no call. A job of 2 s was modelled at 1.3 s, with no mark.

**Found by** a tester of the fix of [k27](k27-unseen-wait-is-called-sound.md).

**Cause.** That fix holds threads that share memory to each other's pace. But one that waits has no pace, and held nobody up.

**Fix.** In one more playing, what a thread ran after such a neighbour was woken on the host must wait until that one is woken on the chip (`followNews`, in internal/insight/memory.go). If the job then takes a tenth longer than the least, it is unsound.

It is a test and no proof. The host is taken to have run a thread at an even pace between its calls.
The guess is tried alone. On top of k27's, it called cargo's build of ripgrep unsound, which runs on different hosts have shown to be right.

**Test.** `TestNewsThatMayBeRelayedThroughMemoryIsUnsound`, in internal/insight.

**Cost.** One more playing for a job with threads, and some more steps in its script. A job is also marked if one thread waits for slow input while another does long work that does not depend on it.
The events of one run of `modelled-cargo` give 32.9 s, and 34.2 s in this playing, where 35.9 s would be unsound.

## News that was crowded out
**How it showed.** Only the last four wakes before a thread's next call were followed. Three jobs with a third thread that hears up to 30,000 times had failed to get past that.
A fourth does: the two threads share a core, so that the look at the flag is no fault, and the relay then reads eight bytes from a fast process, late in the job. It takes 2 s, and was modelled at 1.3 s with no mark, in both of two runs.

**Fix.** Long work follows up to 64 wakes. Beyond that, one is forgotten where a later wake of the same thread leaves the shortest gap (`thinNews`). That job is now marked.

**Test.** `TestNewsIsNotCrowdedOutByLaterNews`, in internal/insight.

**Cost.** Up to 128 more steps for a stretch of a million instructions or more, where there were 8. More jobs may be marked, and no modelled time changes.

**What is left.** No job is known that shows either. The even pace is a guess. And a wake can still be forgotten, if some sixty threads of one company have had any, or if the gap is short beside the company's whole life but not beside the modelled time.

An independent attack played the same events with the old rule and the new. One run of `modelled-cargo`'s build gives 32.4 s, and 34.3 s and 34.2 s in this playing, where 35.0 s would be unsound.
Nor did the verdict change for `xz`, `zstd`, `pzstd` or `sort` with threads, or for `make -j`.
