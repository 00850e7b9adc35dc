# a3: an edit with an old time was not built once a job had touched the source

**How it showed.** After a job's `chmod`, `touch` or `sed -i`, other bytes with an old time were not built. Nor were they after the file had been absent for a job, or in a mount.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** Such a file passed for an old output that was put back, which must stay old.

**Fix.** It keeps its time, and all outputs that were first made after it are shown as older still (`sinkBeneath`), which is right whichever it is. So too if a job gives it the old time. A history remembers names that have gone.
That first fix left three holes, and made one:
- The job that first met the edit had only the sources' folder. Such a file is now marked, and the other folders' outputs sink when a job next has both (`meetNeighbours`).
- The product's name was the older: the source was added late, or edited before the first job. Compiled outputs now sink whatever their age, and far enough to be made again.
- A job itself gave the old time, and had only the sources' folder. That is marked too.
- Another source, which a job had rewritten, sank beneath what the host had built from it. That now sinks with it (`madeOnHost`).

**Test.** `TestNoEditIsLostToMake/a3`, and `TestTheLastMakeIsACleanBuild`.

**Cost.** Putting back an old output rebuilds the later ones too. See also [e2](e2-edit-in-another-folder-is-missed.md).
An old time on a source that a job once wrote rebuilds all that is compiled, if any of that is newer and has the older name.

A product that is no ELF file or library, and whose name is older than the source's, stayed stale too, as on Linux. It now sinks if its job had read the source and the source's had not read it. And a source that a job added late
no longer sinks beneath a product that is put back (`kinOf`). See [e2](e2-edit-in-another-folder-is-missed.md).

Reads by thread have mended the same where the source's job had read the product too, or the product's job more than 64 names: see [e2](e2-edit-in-another-folder-is-missed.md#reads-by-thread).

Still open: a product that no job has written stays stale, as on Linux. It is the second of the pair in [n4](n4-hosts-old-output-is-shown-as-new.md), with no job's output to be raised above.
