# m8: overlapping jobs of two stores hid an edit

**How it showed.** Each client collected its own job, and the output of the first to do so stayed stale.

**Found by** the search for bugs at a93e484.

**Cause.** The later seal replaced the earlier unread, and a store passed over its own seal.

**Fix.** A seal is heeded before it is replaced, and a history lists the seals that it has heeded, whoever wrote them. See [e2](e2-edit-in-another-folder-is-missed.md).

**Test.** `TestNoEditIsLostToMake/m8`, and `TestTheLastMakeIsACleanBuild`.

**Cost.** See [e2](e2-edit-in-another-folder-is-missed.md).
