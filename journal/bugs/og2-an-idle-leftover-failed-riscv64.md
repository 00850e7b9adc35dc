# og2: `riscv64` ended with 125 for a leftover server that was idle

**Showed** A child that worked for 2 s and then paused was killed after its idle second, as "still at work".

**Found by** a model that tried the fix of va4, which caused it.

**Cause** Most of the patience that had been spent had gone on work, though hardly any had been spent.

**Fix** Work counts as cut off only if the patience has run out on it.

**Test** `TestOnlyPatienceThatRanOutOnWorkCutsWorkOff`.
