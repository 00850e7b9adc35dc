# d11: a first host with a broken disk kept all changes from being made

**How it showed.** The disk of the first host became read-only. It stayed `up`, and `hosts remove` never returned.

**Found by** the search for bugs at a93e484.

**Cause.** Only a full disk counted as an ailment, so it went on presiding, and could not save the decree that asked for the change.

**Fix.** Any failure of the probe that is the disk's is an ailment. A host that stays behind with the decrees is passed over when the one who presides is chosen.

**Test.** `TestAHostWhoseDiskFailsAils`.

**Cost.** `vitals` in `hosts list --json` may have `broken`.
