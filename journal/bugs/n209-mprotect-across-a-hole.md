# n209: `mprotect` across a hole changed nothing

**How it showed.** With no fault. It failed with `ENOMEM`, as on Linux, but there the pages before the hole have their new protection by then.

**Found by** an independent tester, and confirmed against Linux.

**Cause.** An edit checked its whole range before it changed any of it.

**Fix.** The arena's home cuts the range at the first hole, protects that much in the usual way, and then fails (`edit.stopAtHole`).

**Test.** `protect_changes_what_lies_before_a_hole` in guest/tests/memory.c.

**Cost.** A field in an edit that is under way.

**Later (K93).** An `mprotect` that failed with `EACCES` at a later mapping also left the earlier ones as they were. It now stops at either obstacle (`edit.stopAtObstacle`), as `guest/tests/refusals.c` checks.
