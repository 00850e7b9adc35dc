# n220: versions of a source still shared a second, under a lead or through two stores

**How it showed.** As [n192](n192-versions-in-one-second.md), after `fault skew ahead 10m` and `heal`: of eight versions, a cache that goes by Python's rule missed five. So it did while the chip's clock was ahead of a connected client's, and when two stores took turns.

**Found by** an independent tester of the fix of n192.

**Cause.** That fix looked at the second to which an edit is raised. With a lead that is in the future, and the edit is then lowered to the present.

**Fix.** It looks at the second in which the edit ends up (`secondForVersions`).

**Test.** `TestVersionsAreShownInOtherSecondsWhileTheGuestsClockHasALead`.

**Cost.** Such a job waits for the next second, as others do.

## Two stores
A store does not know in which second another has shown a file. But the folder's attribute says when that store's job ended, so a version that has come since with an old time is raised to the second after that (`secondAfterUnseen`),
for which its job may wait. `TestVersionsOfASourceAreShownInOtherSeconds/n220*` shows it.
An independent attack saw that fail without the fix, and had this build and an earlier one take turns with two stores. It found nothing.

## Still open
A job that writes nothing in the folder sets no attribute, so a cache in the chip's `/tmp` can still be wrong (`test/open/n220-two-stores-show-one-second`). Nothing else tells the next store of that job.
Each edit with an old time could be noted in `user.rookery.missed` instead. That was not built: the attribute holds sixteen and then joins them, so that unpacking an archive would make every old file look new, as in the attempt at [n225](n225-old-time-beneath-a-product-in-tmp.md).
