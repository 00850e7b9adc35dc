# af1: `attach` rewound its caller's stdin

**How it showed.** A `while read` loop around `exec --detach` and `attach` ran the items 1 2 2 3 3 4 4, with status 0. It came with the fix of v5, and no release had it.

**Found by** a model that tested the fixes of the clients and connectors.

**Cause.** `attach` moved the shared offset to the end of what the job had had, even for a job that never read.

**Fix.** An offset that is at neither end of that may be another command's. The client then reads at a position of its own, and only ever moves the offset forwards, past what the job has taken.

**Test.** `TestAttachLeavesTheOffsetOfALoopAlone`.

**Cost.** None.
