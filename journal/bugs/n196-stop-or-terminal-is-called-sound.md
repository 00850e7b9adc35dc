# n196: two more waits were left out of a report that was called sound

**How it showed.** One process worked, and only then let another begin: by `SIGCONT`, or by a line on a terminal from `openpty`. The model ran the two side by side, and gave three quarters of the least time, with no mark.

**Found by** an independent tester of the fix of [i6](i6-modelled-time-is-half.md).

**Cause.** No event tells of a stop. And a terminal was known by the path that it was opened with, but the C library opens it with `TIOCGPTPEER`.

**Fix.** The work that any thread did around a `SIGCONT` is guessed to follow it (`awaitResumption`). That `ioctl` tells which file it has opened, and reads of that add a guess.

**Test.** `TestAStopIsNotLeftOut` and `TestAReadOfATerminalThatWasOpenedThroughItsMasterIsNotLeftOut`, in internal/insight.

**Cost.** A job that sends `SIGCONT` beside long work may be marked, though that work was never stopped.
