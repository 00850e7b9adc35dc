# e3: some edits during a job were never built

**How it showed.** A save by rename of a new file, or of one that a job had written, and a removal from a directory, left a stale output.

**Found by** the search for bugs at a93e484.

**Cause.** Whether a file was edited was guessed from the gap between its mtime and ctime. Directories were never raised.

**Fix.** The scan at the job's end finds what it missed, by bytes and names, and a directory's record has a sum of its names. See [e2](e2-edit-in-another-folder-is-missed.md).

**Test.** `TestNoEditIsLostToMake/e3`, and `TestTheLastMakeIsACleanBuild`.

**Cost.** See [e2](e2-edit-in-another-folder-is-missed.md).
