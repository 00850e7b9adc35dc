# n155: a call that gave up a file's last reference by the way returned before the file was closed

**How it showed.** With no fault, IN_CLOSE_WRITE was not yet in the queue when these calls returned, so the file's locks might be held too: a blocked call whose descriptor another thread had closed,
and a `read` or `recvmsg` that discarded a passed descriptor, for want of room or of a free number.

**Found by** an independent tester, who ran what the fix of [n109](n109-lock-outlives-its-process.md) had left.

**Cause.** These closes were left to a task in the background, since the step that causes them cannot hold its answer back.

**Fix.** They are listed with the signals of [n108](n108-sigio-comes-late.md), and the calling thread waits for them in the same way, when it holds nothing (`caps.Follow`). As with `close`, no guest has a part in that wait.

**Test.** `file_of_a_blocked_call_is_closed_when_that_returns` and the three `passed_file_*` in guest/tests/opens.c fail without the fix.

**Cost.** Such a call takes as long as a `close` more, and also waits for the signals and closes that the same kernel has under way. Other calls pay nothing.
