# n103: an edit during a job was never built, if the products were in the chip's /tmp

**How it showed.** `make O=/tmp/build` on a chip that stays up, and a source saved while it ran. Every later `make` did nothing.
**Found by** an independent tester.

**Cause.** An edit was raised only above the outputs that came back, and a job that changed no folder was not noted at all.

**Fix.** Such a job is noted too, if its chip lasts or its image is saved. What a job has missed is lifted past its end (`store/lift.go`), which is also the history's floor. The kernel now tells the end of a job that has nothing to send.
Lifting all that is newer along with it was tried for every job, and left stale products where a later job took the folders from other histories. So that is done only in a folder that is used alone.

**Test.** `TestMakeSeesAnEditWhereverItsTargetIs/n103*` and `TestTheLastMakeIsACleanBuildOfWhatStaysOnTheChip`.

**Cost.** One more scan of the folders at the end of a job that changed none. What the host or another job built during a job may be built once more.
Such a job now leaves a floor, so after it an old copy of a product that only the host has built, and that is not compiled, is shown as new, as it was after any other job (n4).

## Other stores, several folders, and jobs that are not collected
**How it showed.** The product stayed stale if the next job was another store's or had other folders, if a job that overlapped had made the source from another folder, and if the job that built was never attached to.
**Found by** the author of the first fix, and the last by a review of it.

**Cause.** Only one history knew of the edit, and only once the job was collected. And a history cannot lift what may be a product, since a later job may take its source from another history.

**Fix.** A folder says in the attribute `user.rookery.missed` which of its files a job has missed, by their times, and when that job ended (`store/missed.go`). Every store shows those as newer than that, with all that is newer still, in all of a job's folders.
That changes no order and is kept in no history, so it can make nothing pass for up to date. A job also leaves a link in the store until it is noted, and the next that finds a change takes it for missed (`store/away.go`).

**Test.** `TestMakeSeesAnEditBeneathAProductOnTheChip` and `TestTheLastMakeIsACleanBuildOnTheChipThroughAnyStore`. Of 1,000 seeds of the second, 15 ended stale before and none now.

**Cost.** A folder in which a job has missed a change gets that attribute, also if it was mounted read-only. It takes up to 384 bytes. Files that are newer than a missed one may be shown with later times, and products on the chip be built once more.

## Still open
- A job of one store edits a source, and is collected after a job of another store has built on the chip and ended. The next job is the first store's (`test/open/n103-stale-product-in-tmp`).
  The first store sees the same as if the other job had never run. It would have to date every output at its arrival, so that no job which writes a source and builds from it on the chip leaves `make` with nothing to do.
  That was tried, for the texts that a job was given and has rewritten outside a recipe. It mends the reproducer, and has that cost. It also leaves stale what is built now: the job's products are raised along with its edit, and so pass a source in `/tmp` that was edited before the job was collected.
  Two more designs were built, which tell the store of the other job: [below](#two-ways-to-hear-of-the-other-job).
- On a folder that cannot be given an attribute, another store or set of folders is as it was before this fix.
- A job that is never collected is taken to have ended when the next job of its store finds the change. So it can still hide one if it builds after that, if the change is another job's, or if the next job is another store's. Collecting it puts that right.

## Two ways to hear of the other job
In one, each job that reads a folder leaves its end and the names that it read in an attribute there. In the other, the anchor keeps those for the last 64 jobs, and sends them in `Done`. It was given all the jobs, so that no kernel had to ask another.
Each was tried with two rules for the files that a job has rewritten before the other ended. The wide one notes them as missed, which raises all that is newer too.
The narrow one raises a file alone, and only if the other job has read it, no recipe wrote it, and it is not compiled.

In these stories a job is collected after one of another store has ended. The two designs gave the same results.

| the first job | the other | now | wide | narrow |
|---|---|---|---|---|
| edits a source (the reproducer) | builds from it into `/tmp` | stale | right | right |
| edits it by a recipe | the same | stale | right | stale |
| edits a source, and has `make` rebuild a file from one in `/tmp` | reads the source, and edits that in `/tmp` | right | **stale** | right |
| rebuilds that file by a script | searches the folder, and edits that in `/tmp` | right | **stale** | **stale** |
| edits and builds in the folder | reads the source | right | right | built once more |

Of 300 seeds that end as the reproducer does, 23 were stale. With a model of the anchor's list none was, and with the attribute 7, since it was not looked for on the folders above and below.

So each mends the reproducer, and leaves stale what is built now. Neither was kept. To hear of the other job is not enough: in the first row and the fourth, a job has rewritten a file outside a recipe, and the other has read it and then written in `/tmp`.
The file has to come after that write in one, and before it in the other, and only the Makefile says which. With one store the history knows of the other job, and `make` is wrong in the third row and the fourth instead ([n278](n278-product-passes-a-source-in-tmp.md)).
