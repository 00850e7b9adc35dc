# j3: `TestForcedMovesSurviveFaults` reported a leak that was none

**How it showed.** At seed 7100070 one record of a process was left, a second after the job's end.

**Found by** the search for bugs at a93e484.

**Cause.** The message that removes it had been lost, and is sent again only after 1.4 s.

**Fix.** After that second the test waits until nothing is left, for three seconds more at most. A real leak still fails it, and so does one that only a timeout would clear.

**Cost.** None.
