# e2: an edit in another of the job's folders was never built

**How it showed.** A source in a mount, or in a subfolder that the next job was given alone, was saved while a job ran. Every later make said "up to date".

**Cause.** An edit was raised only above the outputs of its own folder, as found by that folder's exact path.

**Fix.** One rule, for all of this family: what differs from what a job was shown is newer than all that it wrote. A job's folders are ordered together (store/times.go).
When its outputs are in place, all its folders are scanned again and held against its trees (store/outputs.go). Each history keeps the newest time that a job wrote anywhere.
Seals above and below a folder are heeded, and so is any seal that this very set of folders has not heeded. A job that has another folder mounted at a known path rebuilds.

**Test.** `TestNoEditIsLostToMake/e2`, and `TestTheLastMakeIsACleanBuild`.

**Cost.** A job that changes anything scans its folders a second time, and reads the changed files of up to 1 MiB. Histories and seals have new formats, and old seals are passed over. For old histories see [n39](n39-upgrade-misses-an-edit.md).
While an output is in place that the host's times wrongly show as up to date, each change of store or of the set of folders rebuilds all.
With 100,000 files, a short job on three busy cores took 2.1 s where it had taken 0.8, with the other changes to the client that came at the same time.
