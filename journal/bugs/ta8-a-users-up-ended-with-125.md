# ta8: `up` with a user's key always ended with 125

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** "only the chip's administrator can do that". In 0.3.0 it waited for the chip.

**Cause** `up` had come to have the disks read back, which a user may not ask.

**Fix** A user's `up` returns when the chip is ready and settled.

**Test** `TestAUserWaitsForTheChip`.

**Cost** None.
