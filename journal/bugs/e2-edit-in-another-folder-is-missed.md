# e2: an edit in another of the job's folders was never built

**How it showed.** A source in a mount, or in a subfolder that the next job was given alone, was saved while a job ran. Every later make said "up to date".

**Found by** the search for bugs at a93e484.

**Cause.** An edit was raised only above the outputs of its own folder, as found by that folder's exact path.

**Fix.** One rule, for all of this family: what differs from what a job was shown is newer than all that it wrote. A job's folders are ordered together (store/times.go).
When its outputs are in place, all its folders are scanned again and held against its trees (store/outputs.go). Each history keeps the newest time that a job wrote anywhere.
Seals above and below a folder are heeded, and so is any seal that this very set of folders has not heeded. A job that has another folder mounted at a known path rebuilds.

**Test.** `TestNoEditIsLostToMake/e2`, and `TestTheLastMakeIsACleanBuild`.

**Cost.** A job that changes anything scans its folders a second time, and reads the changed files of up to 1 MiB. Histories and seals have new formats, and old seals are passed over. For old histories see [n39](n39-upgrade-misses-an-edit.md).
While an output is in place that the host's times wrongly show as up to date, each change of store or of the set of folders rebuilds all.
With 100,000 files, a short job on three busy cores took 2.1 s where it had taken 0.8, with the other changes to the client that came at the same time.

## Products that are not compiled
The rule held only where the product was an ELF file or a library. For the rest the store guessed which of two files is made from which, and in six stories ([a3](a3-backdated-edit-is-not-built.md),
[e23](e23-overlapping-jobs-leave-a-stale-build.md), [n4](n4-hosts-old-output-is-shown-as-new.md), [n5](n5-another-store-prefers-an-old-output.md), [n7](n7-edit-is-missed-without-attributes.md) and
[n8](n8-another-store-hides-a-jobs-edit.md)) it guessed wrong. Linux builds all of them but a3.

**Fix.** Each kernel notes when a job first reads or runs a file of each name in its folders (`image.Reads`). A file cannot be made from one that its job had not read by then, so each output has its *inputs* (store/inputs.go),
in the history and, as far as there is room, in the seal. They go before any guess.

Two more were **found by** the author of that, with the seeds of `TestTheLastMakeIsACleanBuild` played on folders that the host had built. A job's edit stayed older than what an overlapping job with other folders had built again with the same bytes.
And a store raised another store's stale output, as if it were an edit, past the source that its job had missed. Such an output is now marked as overtaken.

**Test.** The stories of `TestNoEditIsLostToMake` from `a3_with_a_product_that_is_not_compiled` on. `TestTheLastMakeIsACleanBuild` plays each seed with and without reads. `TestTracesFromBeforeThereWereInputsStillCount`.

**Cost.** A job with folders waits for one more round of messages, while its files are sent. Each kernel keeps up to 4,096 names for it. Histories and seals have grown: the old ones are read, but an earlier build passes the new ones over.
A product of the host's that is not compiled, and that a job has only amended, now counts as a source: another store leaves it as Linux would.
Of 10,000 random stories on folders that the host had mostly built, with jobs that edit, 582 ended stale without reads and 421 with. Most have an edit with an old time under a product that no job has written, which Linux misses too.
But 16 are stale only with reads. In those that were looked into, the editing job had also read the product, or a needless rebuild used to cover a wrong guess.
Of 3,000 other stories, all of which Linux builds, 341 ended stale without reads and 20 with, one of them only with. So the record stays. That one and most of the 20 were [n63](n63-hosts-product-is-raised-past-an-edit.md).
The record had two holes of its own: [n64](n64-old-time-sinks-a-jobs-source.md) and [n65](n65-input-that-changed-nothing.md).

Still open: all of n4, and the other five where the inputs cannot tell. That is where the job that edits the source has also read the product, as `grep -r` or an earlier `make` does, or more than 64 names, or leaves a process running.
Then each of the two files was written by a job that had read the other, and the story with their roles swapped has the same reads, bytes and times, and needs the opposite order.
Reads by process, followed through pipes and temporary files, would part more of these, though not `sed -i` over both. That was not tried. To refuse such a job would refuse every `git pull` in a folder that the host has built.
