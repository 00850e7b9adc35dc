# n103: an edit during a job was never built, if the products were in the chip's /tmp

**How it showed.** `make O=/tmp/build` on a chip that stays up, and a source saved while it ran. Every later `make` did nothing.
**Found by** an independent tester.

**Cause.** An edit was raised only above the outputs that came back, and a job that changed no folder was not noted at all.

**Fix.** Such a job is noted too, if its chip lasts or its image is saved. What a job has missed is lifted past its end (`store/lift.go`), which is also the history's floor. The kernel now tells the end of a job that has nothing to send.
Lifting all that is newer along with it was tried for every job, and left stale products where a later job took the folders from other histories. So that is done only in a folder that is used alone.

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n103*` and `TestTheLastMakeIsACleanBuildOfWhatStaysOnTheChip`.

**Cost.** One more scan of the folders at the end of a job that changed none. What the host or another job built during a job may be built once more.
Such a job now leaves a floor, so after it an old copy of a product that only the host has built, and that is not compiled, is shown as new, as it was after any other job (n4).

## Still open
`test/open/n103-stale-product-in-tmp` shows both.
- The next job is another store's. Only the history knows of the edit: the host's sources are never touched, and a folder with no outputs bears no seal. Not tried.
- The job has several folders, and a job that overlapped wrote the source from inputs that are not known or not all in its folder. It may be a product, and lifting those left it newer than its own source (seeds 158 and 210 of `TestTheLastMakeIsACleanBuild`).
