# n119: after a copy-back that did not finish, old outputs passed for new ones

**How it showed.** The host had built a folder, and its sources were edited. A client was killed while a job's products came back, or one met a conflict. The next `make` ended with 0 and left 1,998 of 2,000 products stale.
**Found by** an independent tester.

**Cause.** `Expect` overwrote each file's record before the output was in place. The old file then differed from its record, passed for a fresh write, and was raised above its source.

**Fix.** The history keeps both records until the folder shows which holds (`history.settle`). An old product keeps its place, and what `make` built after the one that never came is built again (`madeAfter`). An old source is raised above the products of the edit that never came.

**Test.** `TestAFileThatWasNotReplacedDoesNotPassForBuilt` tries every subset of a job's files. `TestMakeSeesAnEditWhereverItsTargetIs/n119*` has the conflicts.

**Cost.** Some needless rebuilding after such a copy-back. A history may hold a second record for a key; an earlier build reads the one that it would have written.

## Still open
A product that no recipe wrote, that is not compiled and that its job has read is taken for a source, as in [e2](e2-edit-in-another-folder-is-missed.md#still-open).
