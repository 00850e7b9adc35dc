# ob3: a draft that a killed `run` had left kept every later job from removing its directory

**Showed** The directory looked empty, and `rmdir` gave `ENOTEMPTY`.

**Found by** a model that tested the fixes of live folders at 5a7cfa36.

**Cause** The fix of sa12 hid every name with the drafts' prefix.

**Fix** A draft has its journal in its name, and is hidden only while the gateway has that journal, which is what takes it away. Any other is an ordinary file. Nothing removes it unasked, since another chip may be filling it.

**Test** `TestAJobRemovesADraftThatAnotherChipHasLeft`.

**Cost** None.
