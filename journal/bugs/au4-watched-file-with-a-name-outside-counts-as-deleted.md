# au4: a watched file with a name outside the folder counted as deleted

**Found by** a model that tested live folders after the fix of aq8, which caused it.

**Showed** After `ln p/f elsewhere; rm p/f` on the host, a watch got `IN_DELETE_SELF`, and `fstat` gave 0 links.

**Cause** A search that found nothing passed for a count of 0. A held file's true count was then overwritten with 0.

**Fix** A held file keeps the count that its server finds. Any other is deleted only if it was seen to lose all its links.

**Second fix** If the host also removed a name that the chip did not know, the watch did not end. The server now has [a descriptor of each watched file](../no-search-in-folders.md), and so counts its links.

**Tests** `TestAWatchEndsWithALastNameThatIsOutsideTheFolder`, `TestAWatchedFileWithANameOutsideIsNotDeleted`, and "a file loses both its names" in `TestAWatchIsToldWhatTheHostDoesToNames`.

**Cost** A descriptor and a round trip for each watch.
