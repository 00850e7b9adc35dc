# ta9: an export that began during a roll left the chip down

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** Both commands gave 0.

**Cause** The export borrowed the chip while the roll had it stopped, and only the command `up` ended a loan.

**Fix** Every `Up` does. Only a borrower starts a chip in another way.

**Test** `TestARollEndsALoan`.

**Cost** None.
