# n239: `salvage` took emptied logs for those of a new chip

**How it showed.** With durability `crash`, every disk of three hosts was emptied. The hosts refused to run, and advised `salvage`. That said only "no job was found", with status 0.
After `down` it rightly called the kernels lost. By the code, a file that a job had changed on such a kernel could come out as it was given, and not be named.

**Found by** an independent tester of the operator's tools.

**Cause.** An instance begins an empty log that records its doubt. Until a clean stop that log is unsynced, and salvage reads it as after a reboot. That doubt took the place of the recorded one, and salvage forgives it.

**Fix.** An empty log counts only if it records no doubt (`isAboveDoubt`).

**Test.** `TestSalvageDoesNotTakeEmptiedLogsForThoseOfANewChip` in test.

**Cost.** None.

An independent attack salvaged new chips of 3 and 9 kernels that had been killed, with either durability, and no kernel was wrongly called lost.
