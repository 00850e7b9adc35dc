# be2: a plain wake or requeue of a priority-inheriting futex succeeded

**How it showed.** With a thread asleep in `FUTEX_LOCK_PI`, `FUTEX_REQUEUE` gave 0, and `FUTEX_WAKE` and `FUTEX_WAKE_OP` counted it as woken. Linux gives `EINVAL`.

**Found by** a model that tested calls, as a lead about the requeue.

**Cause.** A requeue passed over such sleepers, and a wake made them look at the word again.

**Fix.** Each fails if it has not had its count of plain sleepers, and a thread claims the word. The claim lasts while that thread is between two sleeps.
On a word with sleepers of both kinds, Linux would also fail before a plain one that came later.

**Test.** `no_plain_call_wakes_or_moves_the_sleeper_of_a_lock` in guest/tests/wakes.c.

**Cost.** None.
