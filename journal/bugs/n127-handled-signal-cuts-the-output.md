# n127: a signal that the job handles cut its output short
**How it showed.** SIGUSR1 came to a client whose reader was slow. The job had a handler for it. The status was 138, and most of the output was lost, with a note.

**Found by** an independent tester.

**Cause.** A job may be 1 MiB ahead of the reader, so it had ended, and `flush` took any signal for the user's wish to leave.

**Fix.** Only SIGINT, SIGQUIT, SIGTERM and SIGHUP end that wait, as they alone end the others. A job that has ended cannot be asked whether it would have handled those.

**Test.** `TestAUsersSignalDoesNotCutTheOutput`. **Cost.** None.

**Not changed.** A client that was started with SIGINT ignored, as by `&` in a script, still passes it on, and the job does not inherit the ignoring. `kill -INT` is how such a script interrupts its job.
On Linux `sleep` would outlive that signal, and `timeout sleep`, which also passes signals on, would not. The interface promised that Ctrl-C reaches the job, and no inheritance, and now says so.
