# n35: on a terminal, the end of a script killed its `tee`

**How it showed.** A script that logs itself with `exec > >(tee log)` was run from a terminal. The end of its output and of its log was lost, or all of both, with status 0 and no word.
With no terminal it was whole (a2). **Found by** a tester of the clients.

**Cause.** The job's first process leads the session of the job's terminal, so its exit sent SIGHUP to the foreground, as that of a login shell does. On the host the leader is the user's shell, which lives on.

**Fix.** A job's own terminal does not hang that process's group up when it ends. Another group in the foreground is still told, as when the user closes a terminal under a shell. The job then waits for its last processes as one with pipes does, and what they write after its end is dropped, where it failed with EIO.
Terminals that guests make are as they were.

**Tests.** `TestTheLastStageOfALogIsWholeOnATerminal` and `TestAServerOutlivesItsJobsTerminal`.

**Cost.** A server that is started with `&` on a terminal now holds its job for 1 to 60 s, and goes on, as it does without one.
