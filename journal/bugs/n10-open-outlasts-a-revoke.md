# n10: an `openat` through a derived directory stayed blocked after the revoke

**How it showed.** An open of a FIFO, or of a file with a lease, by way of a derived capability on its directory, went on waiting after `cap_revoke` had returned, and later succeeded. **Found by** a tester of the fix for [f5](f5-revoke-leaves-calls-blocked.md).

**Cause.** The walk used the capability only to learn which directory it opens. The wait was elsewhere, where no revoke looks.

**Fix.** A walk remembers the last derived capability that it has gone by, as a `dirfd` or in `/proc/PID/fd`. Both waits are then made from inside an operation on that capability (`Cap.Revocably`), so a revoke interrupts them, and returns only when they have ended. `exec` and `truncate` wait for leases in the same way.

**Test.** `revoke_wakes_an_open_through_a_directory`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** One more round trip for such an open, on derived capabilities only. A new kind of message.
