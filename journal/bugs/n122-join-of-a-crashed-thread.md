# n122: `pthread_join` returned for a thread that had crashed or called `exit`

**How it showed.** With no fault, a thread away from its process's home called `_exit(3)` or died of a signal. A thread that waited in `pthread_join` returned, and went on as if the worker had finished.
With a broken link its `_exit(0)` reached the home first, and the job ended with 0.

**Found by** an independent tester.

**Cause.** `ExitGroup` only told the home. The thread went on at once to clear its id and release its robust futexes, before any kernel had heard that the process was dying.
Threads that a kill or an exec ends did so too, before a third kernel had heard.

**Fix.** A thread that ends with the others first asks the home, which answers when every member has the mood (`effect` in proc/effect.go). All who ask share one round to the members.

**Test.** `TestEffectsComeFirst`: the two `exit_is_not_joined`, `crash_is_not_joined` and `killed_thread_is_not_missed` fail without the fix.

**Cost.** Nothing for a process on one kernel. Otherwise its end takes one round trip to the members more, and one to the home for each thread. There are new messages between kernels, and new fields in a checkpoint.
