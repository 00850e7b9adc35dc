# of7: an empty folder that ignores case was overwritten

**Showed** In the empty top of an exFAT disk, `config.h` was absent just after `Config.h` had been made.

**Found by** a model that tested this round's fixes of which file a path means.

**Cause** There was no name to try, and the next look came after the next call.

**Fix** The server tries the first name that a job gives there. If the directory folds, the call waits for a check, which tells the chip.

**Test** `TestTheHostDecidesWhichSpellingsAreOneName`.

**Cost** One check for each such directory.
