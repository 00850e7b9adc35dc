# n71: `web --connect` lost the chip when its first host's address served another

**How it showed.** That host was drained, and its address went to another chip with the same key. The other hosts were then replaced, one at a time. The page showed every kernel as leaderless.

**Found by** a tester of the fix of [n57](n57-idle-page-loses-the-chip.md).

**Cause.** A command outside took its decrees from the first host that greeted it, of whatever chip. So did `hosts add` and `hosts remove`.

**Fix.** It passes over a host that names other founders.

**Test.** `TestNoDecreesAreTakenFromAnotherChip`.

**Cost.** None.
