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

## Reads by thread
Five stories stayed stale where the job that edits the source had also read the product, as `grep -r` or an earlier `make` does, or more than 64 names, or had left a process running.

**Fix.**
- Each thread carries the names that it has read, and a child begins with its parent's (proc/lore.go). The inputs of a file that the job was given are those of its writers. A thread that can get bytes from others, by a pipe, a socket or a file that a guest has written,
  or that was started by a program which had looked at files' times, as a recipe is, may know all that the job has read, as before.
- Of two files that are each among the other's inputs, one that such a recipe has written is the product, if the other is not (`dropProducts`).
- The limit of 64 is gone: a job's outputs share 262,144 names, and one may have 4,095.
- A job that leaves a process running tells its reads too. They count for the files that it had closed by then.
- See also [n136](n136-a-history-raises-what-it-has-not-seen.md) to [n139](n139-edit-by-a-pipeline-sinks.md), which the new seeds found.

**Test.** `TestNoEditIsTakenForAProduct`, whose stories "by way of" hold that no product passes for an edit, and `TestTheLastMakeIsACleanBuildOfWhatTheHostBegan`.

**Cost.** A thread carries up to 16 names when it moves, and each kernel keeps up to 4,096 more notes for a job that writes in its folders. `Change` has five more fields. Histories have one more flag, in the same format, and may be a megabyte larger for each job.
A job that leaves a process running waits for the round of messages that others did.
What an exit status tells is not followed outside a recipe: see the last pair below.

## Still open
A job's times are fixed when it begins, and its rules may come later, as with `make -f -`. So for one history of the folder there is one order of times, whatever the rules are. Each pair below has one history, down to the system calls,
and two sets of rules that need opposite orders. To rebuild in both would take each of two files to be newer than the other. Equal times build nothing, and a file that is hidden fails the make for which it is a source.
To refuse would refuse the everyday half of each pair.
1. [n4](n4-hosts-old-output-is-shown-as-new.md), which has its pair.
2. An edit by a pipeline, in a job that has read `notes`, which then gets other bytes and an old time (`n8` and `n64` in the reproducer). With `out: src`, `src` must stay newer than the host's `out`. With `src: notes`, it must be older than `notes`.
   Both hold only if `notes` is made newer than `out`, and that is wrong for `notes: out`, where it is an old product that was put back. Rookery sinks `src`. If the job has read more than 32 names and the host first made the file, it does not ([n139](n139-edit-by-a-pipeline-sinks.md)),
   and then it is `src: notes` that can stay stale, as on Linux. A recipe that edits, as `make format` does, always sinks.
3. The host writes `out` while a job edits `src`, and `out` is not compiled and has never been built by a job (`race`). With `out: src` the edit must be the newer. With `src: out`, where the job ran `touch` or the like, rule 1 wants `out` to be.
   And if `out` is only the log of the command, to date edits after it would leave the second make with work after every job that edits and builds.
4. `grep -q old src && echo old >out`, outside any recipe, over an `out` that the host has built, and then an old time on `src` and another store (`status`). It makes the calls of `grep -r old .; echo new >src`, with the names swapped.
   That edit is now built, as on Linux, and this product is not, as on Linux. Before, it was the other way round: the reproducer has both, as `status` and `search`, and each build leaves just one of them stale.
5. A job edits `src` by a pipeline after a search, another builds from the old `src` and is collected first, and the host edits `notes` (`copy`). `src` may be made from `notes`, and so is not dated after the product on the host.
   Histories and seals have the right order. The host's own `make`, and a copy with no attributes, do not. `src` could be dated between the two where there is room. But that has its pair too, which is built now:
   the file that the pipeline rewrites is `out`, and the other job reads that and has a recipe write `src`, with `out: src`. Dated after `src`, it would be stale.

Of 3,900 seeds of `TestTheLastMakeIsACleanBuildOfWhatTheHostBegan`, each played in three ways, twelve once ended stale. Two of those were named here, 757 and 2962, and both pass now. Of the first 3,000, two were left. 2881 is the fifth story.
In 672 a file came with an old time while a job missed a change of a directory, and kept the job's product from being dated before that directory on the host. Only what is new counts for that now (`TestWhatTheHostHasBuiltIsLeftInOrder/e2*`).
