# g13: a refused prlimit left its target's attributes locked

**How it showed.** A process whose user changed while another called `prlimit` on it stopped for good, and outlasted SIGKILL.

**Found by** the search for bugs at a93e484.

**Cause.** `SetLimit` checks the caller's right at each step. Refused after it had queued on the line of the attributes, it kept its place.

**Fix.** The refusal gives the place up.

**Test.** `prlimit_of_a_process_that_changes_user`, in guest/tests/meddle.c, which `TestEachCase` simulates.

**Cost.** None.
