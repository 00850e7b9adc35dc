# a12: a futex with an owner starved its waiter, and outlasted its owner

**How it showed.** A thread that unlocked a `PTHREAD_PRIO_INHERIT` mutex and locked it again never let a waiter on another kernel in. A waiter slept on after an owner with no robust list had ended.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** An unlock cleared the word and woke all, and the old owner was quickest. The owner's absence was looked for only before a sleep.

**Fix.** An unlock asks the futex's home for the sleeper whose call is oldest, writes its id into the word, and wakes it alone. From being chosen until that wake, the heir heeds no timeout and no signal, so it cannot own the lock unawares.
A sleeper looks every 100 ms whether the owner still lives, which a zombie does not, and if not takes the word with `FUTEX_OWNER_DIED`. The timeout of `FUTEX_LOCK_PI` now runs by the date.

An owner that called `exec` still kept a futex that was not on its robust list (**found by** a tester of the fix). Now a thread notes when it last called `exec`, and when it last unlocked each futex through the kernel.
A sleeper says since when it has seen that owner in the word. If an `exec` has come since then, and no unlock, it takes the word as it does a dead owner's (proc/owned.go).

A signal or a deadline that came between the owner's end and the sleeper's next look lost it the lock: the call that began again got `ESRCH`, on which glibc sleeps for ever, or slept on after an `exec`.
The owner's own `SIGCHLD` was enough (**found by** a second tester). Now a sleeper looks once more before it leaves.

**Test.** `a_signal_does_not_cost_a_sleeper_the_futex_of_an_owner_that_has_ended`, `an_owned_futex_is_given_up_at_exec`, `a_futex_that_is_taken_after_exec_stays_owned`, `an_owned_futex_outlives_an_owner_that_is_not_reaped`, `an_owned_futex_is_handed_to_its_waiter`, `a_timeout_that_crosses_a_hand_over_loses_no_lock` and `an_owned_futex_outlives_its_owner`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** A contended unlock takes one more round trip, and so does a sleep that a signal or a deadline ends. A sleeper on such a futex wakes ten times a second, and hears of an owner's end up to 100 ms late. A thread takes the times of up to 1,024 unlocks along when it moves.
