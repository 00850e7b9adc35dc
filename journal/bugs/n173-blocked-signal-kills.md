# n173: a process died of a SIGTERM that all its threads blocked

**How it showed.** Two links to a process's home were broken. It took one SIGTERM with `sigwaitinfo`, and then a thread unblocked that signal for a while, and blocked it again. A second SIGTERM killed it.
Without the faults, or without the second signal, it lived.

**Found by** an independent tester, from a reading of the fix of [n107](n107-killed-thread-runs-on.md), and shown with `rookery fault`. It came with that fix.

**Cause.** For the first signal the home asked the members whether a thread left it unblocked. One got the question late, and said yes. When the last answer came the second signal was pending, and passed for the first.

**Fix.** The answers count only if the signal has been pending and fatal ever since the question (`voidInquiries`, in proc/effect.go).
To ask again after any new signal would let a steady flow of others hold the sender for ever.

**Test.** `TestEffectsComeFirst/blocked_signal_does_not_kill`, in internal/kernel, fails without the fix.

**Cost.** One more field of a process in a checkpoint.
