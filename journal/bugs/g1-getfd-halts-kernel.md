# g1: pidfd_getfd or kcmp of another process's descriptor halted a kernel

**How it showed.** `pidfd_getfd` of a descriptor that its owner was reading from afar halted the owner's kernel.

**Found by** the search for bugs at a93e484.

**Cause.** `Table.Summon` takes the slot's only reference, and leaves the name there until the answer comes. It took the one thread for the table's only user.

**Fix.** Whoever looks in from outside (`share` and `list`) waits for the summons to end.

**Test.** `getfd_of_a_file_that_is_moving`, in guest/tests/meddle.c, which `TestEachCase` simulates.

**Cost.** Those calls may wait for one round trip.
