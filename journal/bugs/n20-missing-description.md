# n20: a lost chip.json shut the owner out, though its copy was whole

**How it showed.** With chip.json gone from a stopped chip, `up` said to choose another folder, and `salvage` that there was no chip. **Found by** a tester of the operator's tools.

**Cause.** The copy of [n9](n9-one-bit-of-the-description.md) was read only if the first had been read and found damaged.

**Fix.** It also serves if the first is missing or cannot be read. The next start makes that anew.

**Test.** `TestALostDescriptionIsMadeAnew` (internal/chip).

**Cost.** None.
