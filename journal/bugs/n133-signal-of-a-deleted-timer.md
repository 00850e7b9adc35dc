# n133: a timer's signal came after `timer_delete` had returned

**How it showed.** With no fault, a thread that had moved away from its process's home deleted its timer with SIGEV_THREAD_ID, and the handler ran once more.

**Found by** an independent tester.

**Cause.** The signal was only posted, and followed the thread's trail. The answer to the call went straight. `timer_settime` and `setitimer` were alike, and a timer on a thread's clock was removed there only after the call had returned.

**Fix.** Timers' signals are listed until they are in force, as for [n108](n108-sigio-comes-late.md), and a call that deletes, sets or reads a timer waits for them.
A timer on a thread's clock sends a signal that is for another thread by way of the home, which drops it if the timer has gone.

**Test.** `TestEffectsComeFirst`: `deleted_timer_is_silent` and `disarmed_timer_is_silent` fail without the fix.

**Cost.** A signal to a thread on another kernel is answered now. A call on a timer waits longer only while its process has a signal under way.

**Not covered.** For a timer on the CPU clock of another process, or of another thread that has just moved, a signal that was due before `timer_settime` could still come after it. That has not been seen.
