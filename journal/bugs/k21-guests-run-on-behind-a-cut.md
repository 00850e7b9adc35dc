# k21: guests behind a cut can run on for more than two seconds

**How it shows.** On more than seven kernels, on an overloaded host, after a pause, behind a one-way cut or by a clock's error: docs/survival.md has the bounds. **Found by** a review of the documents' limits.

**It gives no wrong answer.** A kernel runs on only while a quorum of its own log is on its side. The other side then has no quorum of that log, and cannot run the kernel. So what it does is saved and never contradicted, and a call that needs a kernel on the other side waits.
The roll call adds nothing to safety. A call that a client sends is held to the two seconds on any host (`TestMinorityAnswersNothingAfterManyPauses`).

**No bound in seconds is possible** for guests that are already running. An instance may be paused between its look at the lease and its next step, for any time, and cannot know. And a majority that answers slowly looks like none until its answer comes, so
a lease that nothing lengthens stops a slow chip for good: that was tried, in [audit.md](../audit.md). The brief sets no time.
