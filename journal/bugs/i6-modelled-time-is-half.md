# i6: a report gave half the true time, and called it sound

**How it showed.** One process worked, and only then let another begin: by the end of a pipe, room in one, a poll, `sendfile`, the opening of a FIFO, a signal to the group, `sigqueue`, a pidfd or `vfork`. The model ran the two side by side.

**Found by** the search for bugs at a93e484.

**Cause.** A wait that the model did not know added no step at all, so nothing was weighed for soundness. And a wake in the same nanosecond as its cause could be taken before it.

**Fix.** `vfork` and `sigqueue` are followed, and at one instant a thread that is woken comes last. Every other call that may have slept for another thread, and any that was interrupted, adds a guess. So do reads of terminals, inotify and signalfd, and of a FIFO or pipe that was opened by another name. If the guesses decide more than a tenth, the report says unsound. A guess is dropped if the thread goes straight on to a wait whose cause is known, as make and ninja do, so builds stay sound.

**Test.** `TestNoWaitIsLeftOutInSilence`, `TestAWakeFollowsItsCauseAtTheSameInstant` and `TestAParentWaitsForItsChildOfVfork`, in internal/insight.

**Cost.** More jobs are called unsound. `event.File` has a new field.

What no call shows is not seen, as before: see [modelled-time.md](../modelled-time.md#what-it-does-not-know).
