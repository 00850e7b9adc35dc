# g6: a cycle through a derived socket was never freed

**How it showed.** A job left sockets whose only reference, a derived capability, waited in their own inboxes. Their bytes filled the kernel's buffers for good, so later jobs could not write to a pipe.

**Found by** the search for bugs at a93e484.

**Cause.** The collector suspected only a socket's first capability, and took a socket with more than one to be in use.

**Fix.** The suspects are the capabilities that wait in inboxes, which lead to every socket of a cycle. A socket is garbage when all the references of its whole family wait in garbage.

**Test.** `a_cycle_through_derived_sockets_is_collected`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** The collector's messages have changed.
