# n192: Python ran an old source, since versions of it were shown in one second

**How it showed.** Versions of `conf.py` of one size, dated days apart in the past, were put in place in turn, each before a job on a chip that was up. The jobs printed 1 2 3 3 3 3.

**Found by** an independent tester.

**Cause.** A changed source with an old time is raised to just after the last job. That could be in the second in which its last version was shown, and a `.pyc` is believed if the size and the second are as recorded.

**Fix.** The edits are then raised into the next second, unless the host too dates both versions in one (`secondForVersions`).

**Test.** `TestVersionsOfASourceAreShownInOtherSeconds`.

**Cost.** Such a job waits for that second to begin, and other clients of its folders with it.

## Not covered
A store knows only what it has shown itself, and does not keep the times that are raised for one job alone (store/missed.go, store/ages.go). A version that the host edits could meet one of those in the same second. That has been seen with two stores ([n220](n220-versions-share-a-second-under-a-lead.md)).
