# g7: a user could signal root's processes through a terminal

**How it showed.** A user named a process group that did not exist yet as its terminal's foreground, typed ^C later, and killed a process of root's.

**Found by** the search for bugs at a93e484.

**Cause.** TIOCSPGRP let a number that was not found pass, and a terminal signalled whatever group had that number, as the kernel.

**Fix.** TIOCSPGRP fails with ESRCH unless the number is that of a group or a process, and with EPERM unless that is of the session. A terminal's signals carry its session, and find no group of another.

**Test.** `foreground_must_exist` and `terminal_signals_no_other_session`, in guest/tests/answers.c, which `TestEachCase` simulates.

**Cost.** One more field in two messages.
