# n77: a process that had lost its terminal still counted as having it

**How it showed.** A leader whose terminal had been hung up or stolen got `EPERM` for any other. After a leader had given its terminal up and taken it again, the rest of its session had it too, and could open `/dev/tty` and set the foreground.

**Found by** two testers of the core.

**Cause.** A process keeps the name of its terminal, and nobody tells it of a loss. The terminal went by the caller's session.

**Fix.** A terminal gets a new name whenever a session loses it, and goes by the name that the caller has. A leader that has a name asks whether that is still good before it takes another terminal.

**Test.** `a_terminal_that_is_retaken_is_the_leaders_alone` and `a_leader_that_was_hung_up_takes_another_terminal`, in guest/tests/terminal.c.

**Cost.** Two new messages, and a name in each call on a pipe, socket or terminal. A leader that has a terminal takes one more round trip to open one without `O_NOCTTY`.
