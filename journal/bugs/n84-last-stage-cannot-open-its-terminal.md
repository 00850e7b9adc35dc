# n84: once a job's first process had ended, the others could not open `/dev/tty`

**How it showed.** On a terminal, `sh -c '(sleep 1; echo late >/dev/tty) &'` failed with ENXIO. **Found by** a tester of the clients, who attacked the fix of [n35](n35-terminal-kills-the-last-stage.md).

**Cause.** The terminal lost its session with the leader. On the host the leader is the user's shell, which lives on.

**Fix.** A job's terminal remembers that session, and opens for it as long as the job lasts. After that the terminal is gone, and ENXIO is right.

**Test.** `TestTheLastStageOfAJobCanOpenItsTerminal`. **Cost.** None.
