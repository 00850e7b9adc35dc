# cr3: commands said that a rolling host was down

**Showed** A `cp`, and a second `upgrade`, ended with 125 and "the host is down" while that host changed its program. Nothing was lost.

**Found by** the recorder's final run.

**Cause** A host that rolls has no instances for a moment. Only new jobs waited for that.

**Fix** Any command that finds no instances waits while a roll is under way, for up to 10 s.

**Test** `TestCommandsWaitForAHostThatRolls`, which failed 3 runs of 3 without the fix.
