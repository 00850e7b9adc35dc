# n133: a timer's signal came after `timer_delete` had returned

**How it showed.** With no fault, a thread that had moved away from its process's home deleted its timer with SIGEV_THREAD_ID, and the handler ran once more.

**Found by** an independent tester.

**Cause.** The signal was only posted, and followed the thread's trail. The answer to the call went straight. `timer_settime` and `setitimer` were alike, and a timer on a thread's clock was removed there only after the call had returned.

**Fix.** Timers' signals are listed until they are in force, as for [n108](n108-sigio-comes-late.md), and a call that deletes, sets or reads a timer waits for them.
A timer on a thread's clock sends a signal that is for another thread by way of the home, which drops it if the timer has gone.

A timer on the CPU clock of another process, or of a thread, is kept with that clock. Its signal could still take a slower way to the home than the answer to a later `timer_settime`.
So both now carry the time at the clock's kernel, and the home drops a signal that is older than the last setting (`relayTimerSignal`, in proc/timer.go). For a thread's clock the race has not been made to show.

**Test.** `TestEffectsComeFirst`: `deleted_timer_is_silent`, `disarmed_timer_is_silent` and `disarmed_timer_on_the_clock_of_another_process_is_silent` fail without the fix.

**Cost.** A signal to a thread on another kernel is answered now. A call on a timer waits longer only while its process has a signal under way.
There are new fields in those messages, and in a checkpoint.
