# au4: a watched file with a name outside the folder counted as deleted

**Found by** a model that tested live folders after the fix of aq8, which caused it.

**Showed** After `ln p/f elsewhere; rm p/f` on the host, a watch got `IN_DELETE_SELF`, and `fstat` gave 0 links.

**Cause** A search that found nothing passed for a count of 0. A held file's true count was then overwritten with 0.

**Fix** A held file keeps the count that its server finds. Any other is deleted only if it was seen to lose all its links.

**Left** If the host also removes a name that the chip does not know, the watch gets `IN_ATTRIB` and does not end, as before the fix of aq8. Only a descriptor of each watched file would tell the two cases apart. `test/open/au4-watch-outlives-an-unseen-link` shows it.

**Tests** `TestAWatchedFileWithANameOutsideIsNotDeleted`, and "a file loses both its names" in `TestAWatchIsToldWhatTheHostDoesToNames`.

**Cost** What is left.
