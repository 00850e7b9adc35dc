# d19: an old chip lived on when a new one took its folder

**How it showed.** After `rm -rf DIR; rookery up --state DIR`, the old processes ran for ever.

**Found by** the search for bugs at a93e484.

**Cause.** The supervisor asked only whether some chip.json existed, and adopted instances were never killed.

**Fix.** The supervisor and each instance end when their own lock has lost its name. An instance checks the build.

**Test.** `TestAChipEndsWhenAnotherTakesItsFolder`.

**Cost.** Each instance wakes every 2.5 s.
