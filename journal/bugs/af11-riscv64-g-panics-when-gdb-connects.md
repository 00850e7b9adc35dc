# af11: `rookery riscv64 -g` panicked when gdb connected

**How it showed.** Each time, with status 2. 0b1bbdee had it.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** gdb probes with a name that does not exist. Its real path was the empty string, which counted as within the folder `/`.

**Fix.** No folder has that path.

**Test.** `TestGdbConnectsToTheEmulator`.

**Cost.** None.
