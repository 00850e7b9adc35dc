# bv1: `give-up` said that no kernel was lost, while instances were starting

**How it showed.** Two of three hosts were started with empty folders. `give-up`, run at once, ended with "no kernel is lost". That failed `TestAGiveUpLeavesOutNoSurvivorsStore` in one run, and by all signs `TestAGiveUpLeavesOutNoSurvivor` too.

**Found by** the project's tests, at 1ab65d8f.

**Cause.** An instance that does not answer, but whose host runs, counted as a good disk. That is right for deciding that a kernel is lost, and wrong for saying that none is.

**Fix.** Such an instance counts as unheard. While the answer rests on it, the command waits, and says so. After a minute it fails, and names the instances (`AwaitLosses` in internal/control/chip). The two tests are unchanged.

**Test.** `TestAGiveUpWaitsToHearOfTheDisks`.

**Cost.** With a paused instance and another bad disk, the refusal takes a minute.
