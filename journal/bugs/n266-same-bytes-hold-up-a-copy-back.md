# n266: a copy-back took minutes if many files had the same bytes

**How it showed.** A folder had 10,000 empty files, and its outputs were shown as out of date. A recipe then emptied 1,000 logs, and the client computed for a minute before it put them in place.

**Found by** an attack on the fix of [n195](n195-fresh-files-are-shown-old.md), which had caused it.

**Cause.** For each file that came back, the client asked the host for the ctime of every old file with those bytes. And it synced all the directories above each file that it kept.

**Fix.** It asks once for each file, and syncs each directory once.

**Test.** `TestManyFilesWithTheSameBytesDoNotHoldUpACopyBack`.

**Cost.** None.

An independent attack read the change for a ctime or a directory that it might miss, and saw the test fail without it (61 s). It found nothing.

Another had 3,000 files take the bytes of 10,000 old ones, empty and not. The client computed for 5 s.
