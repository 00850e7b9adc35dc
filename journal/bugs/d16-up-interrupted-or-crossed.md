# d16: `up` that was interrupted, or overtaken by `down`

**How it showed.** Ctrl-C in the first `up` left a chip that never started. `up` waited for ever if `down` came meanwhile.

**Found by** the search for bugs at a93e484.

**Cause.** The first is c6's cause. For the second, `Ready` did not look at the `down` mark.

**Fix.** The first went with c6. `Ready` fails once the chip is marked down, and `hosts add` and `hosts remove` stop waiting too.

**Test.** `TestReadyEndsWhenTheChipIsTakenDown`, and c6's.

**Cost.** None.
