# n10: an `openat` through a derived directory stayed blocked after the revoke

**How it showed.** An open of a FIFO, or of a file with a lease, by way of a derived capability on its directory, went on waiting after `cap_revoke` had returned, and later succeeded. **Found by** a tester of the fix for [f5](f5-revoke-leaves-calls-blocked.md).

**Cause.** The walk used the capability only to learn which directory it opens. The wait was elsewhere, where no revoke looks.

**Fix.** A walk remembers each derived capability that it has gone by, as a `dirfd` or in `/proc/PID/fd`. Both waits are then made from inside an operation on each of those (`Cap.Revocably`), so a revoke interrupts them, and returns only when they have ended. `exec` and `truncate` wait for leases in the same way.

At first it remembered only the last, so a link into another derived directory hid the wait from a revoke of the first (**found by** a second tester).

[n254](n254-call-by-path-outlasts-a-revoke.md) has since replaced `Cap.Revocably` with a guard on the whole call.

**Test.** `revoke_wakes_an_open_through_a_directory` and `revoke_wakes_an_open_that_has_gone_on_through_another_directory`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** One more round trip for each derived capability on the way of such an open. A new kind of message.
