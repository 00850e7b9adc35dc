# of2: where case is ignored, a job overwrote another name

**Showed** On exFAT, a write of a name with a Greek mu emptied the one with a micro sign.

**Found by** a model that tested this round's fixes of which file a path means.

**Cause** za7's fix folded by Unicode, and hosts fold less.

**Fix** If two spellings differ beyond ASCII, the gateway asks the host whether they are one name.

**Test** `TestTheHostDecidesWhichSpellingsAreOneName`.

**Cost** A round trip for each use of such a spelling.
