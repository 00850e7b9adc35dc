# m1: a client with another store that collected a job hid an edit

**How it showed.** An edit that the collected job had only half built was never built in full.

**Found by** the search for bugs at a93e484.

**Cause.** The collecting store did not learn the times that the job was shown, and replaced the seal unread.

**Fix.** It takes those times from the job's tree, and heeds the old seal as a new job would before it writes its own. See [e2](e2-edit-in-another-folder-is-missed.md).

**Test.** `TestNoEditIsLostToMake/m1`, and `TestTheLastMakeIsACleanBuild`.

**Cost.** See [e2](e2-edit-in-another-folder-is-missed.md).
