# n220: versions of a source still shared a second, under a lead or through two stores

**How it showed.** As [n192](n192-versions-in-one-second.md), after `fault skew ahead 10m` and `heal`: of eight versions, a cache that goes by Python's rule missed five. So it did while the chip's clock was ahead of a connected client's, and when two stores took turns.

**Found by** an independent tester of the fix of n192.

**Cause.** That fix looked at the second to which an edit is raised. With a lead that is in the future, and the edit is then lowered to the present.

**Fix.** It looks at the second in which the edit ends up (`secondForVersions`).

**Test.** `TestVersionsAreShownInOtherSecondsWhileTheGuestsClockHasALead`.

**Cost.** Such a job waits for the next second, as others do.

## Still open
A store does not know in which second another has shown a file (`test/open/n220-two-stores-show-one-second`). The folder's attribute would have to tell it. That was not tried.
