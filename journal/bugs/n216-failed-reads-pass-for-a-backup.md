# n216: two failed reads had a chip refused for good, as a backup that was copied over it

**How it showed.** As an instance started, it could neither list its tally's folder nor read the tally. From then on every `up` said that a backup had been copied over later files. So it was when that happened to `up` itself. By the code, a host would set its good logs aside.

**Found by** an independent tester, with calls that fail.

**Cause.** The count began again at 1, beside the old name with a greater count. That is just what a backup leaves ([n175](n175-one-good-folder-frees-the-mixed.md)).

**Fix.** Nobody counts on unless it has listed all the names.

**Test.** `TestATallyThatCannotBeReadIsNotBegunAfresh` in internal/chip.

**Cost.** That start, or that process's files, go uncounted, as on a full disk. So a backup from just before them is not noticed if it is copied over.
