# of3: a rename of case succeeded and did nothing

**Showed** On exfat-fuse, `Readme` did not become `README`.

**Found by** a model that tested this round's fixes of which file a path means.

**Cause** za7's fix gave the new name the listed spelling.

**Fix** The rename goes to the host as it was given. The server then looks at the old name, since some file systems keep it.

**Test** `TestTheHostDecidesWhichSpellingsAreOneName`.

**Cost** None for other calls.
