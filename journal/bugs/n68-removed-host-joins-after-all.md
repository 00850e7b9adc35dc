# n68: `hosts remove` succeeded, and the host then became a member

**How it showed.** It was run while `hosts add` was taking that host in. It gave 0, which says that the host may be switched off, and the host then had kernels for a while: once in 12 tries.

**Found by** a tester of the fix of [n44](n44-remove-succeeds-though-overtaken.md).

**Cause.** The host was no member yet, but the plan to take it in had been decreed, and was finished.

**Fix.** `hosts add` and `hosts remove` also wait until no plan is open.

**Test.** `TestARemovalWaitsForThePlanThatItHasOvertaken`.

**Cost.** They may wait for the plan of another host.
