# c10: three commands succeeded and left the state unsynced

**How it showed.** The next reboot ended a chip that had been resumed from a fresh copy with `power`, one with `crash` whose store had a new program, and one with `crash` that `down` had found with dead keepers.

**Found by** the search for bugs at a93e484.

**Cause.** A start did not sync the chains that it found, nor chip.json. `down` did not sync the store, and looked neither at dead instances nor at how the others ended.

**Fix.** With `power` a start syncs its chains, and `up` syncs chip.json. `down` syncs the store's names. An instance that stops cleanly leaves `processes/N.sealed`, and `down` opens and closes the logs of
any other itself (`instance.Seal`), which keeps every doubt that they have. If that fails, it says so and fails.

**Test.** `TestAStartSyncsTheCheckpointsThatItFinds` in internal/sim, and `TestDownSealsTheDisksOfDeadInstances` in test. The syncs of the store and of chip.json have no test in the project, since that takes a real loss of power. They were tried with one, on ext4.

**Cost.** `down` takes as long for a dead instance as its start would. A few syncs of what is usually clean.
