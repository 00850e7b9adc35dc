# a3: an edit with an old time was not built once a job had touched the source

**How it showed.** After a job's `chmod`, `touch` or `sed -i`, other bytes with an old time were not built. Nor were they after the file had been absent for a job, or in a mount.

**Cause.** Such a file passed for an old output that was put back, which must stay old.

**Fix.** It keeps its time, and all outputs that were first made after it are shown as older still (`sinkBeneath`), which is right whichever it is. So too if a job gives it the old time. A history remembers names that have gone.

**Test.** `TestNoEditIsLostToMake/a3`, and `TestTheLastMakeIsACleanBuild`.

**Cost.** Putting back an old output rebuilds the later ones too. See also [e2](e2-edit-in-another-folder-is-missed.md).
