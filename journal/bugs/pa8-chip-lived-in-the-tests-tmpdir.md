# pa8: `rookery riscv64` used the test's `TMPDIR` and `HOME`

**Showed** With no chip up, a test that removed its `TMPDIR` got `EPERM`, and one that was missing or open to others gave 125.

**Found by** a model that tested the unchanged programs at c3ad71be.

**Cause** The command found its places as `run` does, by variables that belong to the program.

**Fix** The chip goes to `/tmp` if that is safe and has 1 GiB free. The store is one that exists under `$HOME`, or the account's. None is made in a home that is not the account's.

**Test** "with no chip, and a test's own folders" of `TestTheEmulatorDoesAsQemu`.

**Cost** A few calls, and a look at the account if `$HOME` has no store.
