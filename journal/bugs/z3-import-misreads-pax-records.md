# z3: an import misread pax records

**How it showed.** Owners in a global header were ignored, and an attribute `user.a=b%c` became `user.a%3Db%25c`.

**Found by** a model that tested what the code assumes of the outside at 0b1bbdee.

**Cause.** Package tar leaves both to its caller.

**Fix.** `store/pax.go`. As for GNU tar, a global header holds until the next one. One that would give all members a path or a size is refused. The hard links that aufs keeps in a layer are left out of the image, which was a lead.

The first try still took `uid=nobody`: package tar drops all records of a global header in which it cannot read a number, and gives no error.

**Test.** `TestPaxRecordsMeanWhatTheyDoToTar`, `TestABadGlobalHeaderIsRefused` and `TestTheLinksOfAufsAreNoPartOfAnImage`. Each failed at 0b1bbdee.

**Cost.** None.
