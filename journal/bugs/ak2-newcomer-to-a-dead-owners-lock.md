# ak2: a newcomer to the lock of an owner that had ended got `ESRCH`

**How it showed.** For up to 100 ms after the owner of a priority-inheriting futex had ended, though another thread was waiting to take it over. Linux queues the newcomer.

**Found by** a model that read the futexes at 0b1bbdee.

**Cause.** Sleepers look for the owner only that often, and a newcomer could not tell whether there were any.

**Fix.** The home lists those who claim the futex, awake or asleep. A newcomer that finds the owner gone asks for them, and sleeps if there is one.

**Test.** `newcomer_queues_behind_the_heir_of_an_owner_that_has_ended` in guest/tests/wakes.c, which failed before.

**Cost.** A round trip for a call that has slept and is not handed the lock.
