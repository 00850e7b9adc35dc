# n7: with no extended attributes, another store missed an edit that was made during a job

**How it showed.** On such a file system, a source was saved while a job ran. A make through another store then said "up to date".

**Found by** a tester of the fixes for stale builds.

**Cause.** The outputs were dated after the edit, and only the first store's history said otherwise, since no seal could be set.

**Fix.** There the outputs are dated before the edit on the host, so that its times alone are right (`redateUnsealed`). A file that may be a source keeps its time: one that was the host's, and is not compiled.

**Test.** `TestNoEditIsLostToMake/another_store_with_no_extended_attributes`, which needs root.

**Cost.** On such a file system those outputs have earlier times than the job gave them.

A product that the host first made, and that is no ELF file or library, is now dated so too if the job had read the edited file: see [e2](e2-edit-in-another-folder-is-missed.md).

Still open: a copy that is made without the attributes of a folder that has them, and is given to another store. It holds no trace of the job, so only the host's times could tell.
The attempt was to date the outputs before the edit on every file system. That moves their ctimes after the seal, and many seeds of `TestTheLastMakeIsACleanBuild` then ended stale. An edit with an old time is left as Linux would leave it.
