# n31: closing a master signalled the wrong processes

**How it showed.** The children of a leader such as `sh -c` got no SIGHUP, and lived on. A foreground group of its own was killed at once, though the leader ignored the signal.

**Found by** a tester of the core.

**Cause.** The terminal was forgotten with its master, so the leader's exit could not tell the foreground, and the close guessed.

**Fix.** It stays until its leader has ended, and the foreground is told then. A job's own terminal is as it was.

**Test.** `a_hang_up_reaches_the_foreground_through_the_leader`, in guest/tests/terminal.c.

**Cost.** None.
