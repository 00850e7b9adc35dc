# f5: four kinds of blocked call outlasted a revoke

**How it showed.** A `read` of a signalfd, `waitid` on a pidfd, and `sendfile` or `splice` from a file into a full pipe stayed blocked after `cap_revoke`, and later succeeded.

**Found by** the search for bugs at a93e484.

**Cause.** They do not wait inside an operation at the capability's home, and a revoke interrupts only those.

**Fix.** Such a call has a `caps.Guard`: an operation that waits at the home in its stead. A revoke interrupts the call through it, and returns only when the call has ended, so nothing that happens after the revoke can reach it.
A call that has done a part of its work returns that count. At first it took the interruption for another thread's signal and began again, so a revoke under a `sendfile` to a full socket made its kernel spin for ever.

**Test.** The three cases `revoke_wakes_...` and `revoke_ends_a_sendfile_that_has_sent_a_part`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** Two more round trips for these calls, on derived capabilities only. New kinds of message.
