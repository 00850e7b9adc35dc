# n7: with no extended attributes, another store missed an edit that was made during a job

**How it showed.** On such a file system, a source was saved while a job ran. A make through another store then said "up to date".

**Found by** a tester of the fixes for stale builds.

**Cause.** The outputs were dated after the edit, and only the first store's history said otherwise, since no seal could be set.

**Fix.** There the outputs are dated before the edit on the host, so that its times alone are right (`redateUnsealed`). A file that may be a source keeps its time: one that was the host's, and is not compiled.

**Test.** `TestNoEditIsLostToMake/another_store_with_no_extended_attributes`, which needs root.

**Cost.** On such a file system those outputs have earlier times than the job gave them.

A product that the host first made, and that is no ELF file or library, is now dated so too if the job had read the edited file: see [e2](e2-edit-in-another-folder-is-missed.md).

A copy that was made without the attributes of a folder that has them stayed stale in another store, and so did the folder itself for the host's own make. Only the host's times can tell those.
So on every file system, what may have been made from the edit is now dated before it (`redate`). A first attempt had failed because that moves ctimes past the seal. The seal is now set after another scan,
and says that the outputs were overtaken, since histories still show them with their first times. The edits of a job that overlapped count too.

**Test.** `TestTheHostsOwnTimesHideNoEdit`, and the seeds of `TestTheLastMakeIsACleanBuildOfWhatTheHostBegan` that end with such a copy.

**Cost.** A job that has missed an edit of a file that it read, or a new name, scans its folders once more, and those outputs have earlier times on the host than it gave them.

Still open: in such a copy, an edit with an old time is left as Linux would leave it. The copy is the same as that of a folder in which nothing was edited, where make must have nothing to do.
