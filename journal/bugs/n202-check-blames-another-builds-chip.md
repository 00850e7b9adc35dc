# n202: `check --state` on the chip of another build said that promise 5 was broken

**How it showed.** It printed `BROKEN` and ended with 1, though the chip was well.

**Found by** an independent tester.

**Cause.** The first to look at the build was the client of the first job, and a job that fails counts against the chip.

**Fix.** `check` first asks whether it can use the chip at all, and refuses as other commands do.

**Test.** `TestCheckRefusesAChipOfAnotherBuild` in test.

**Cost.** None.
