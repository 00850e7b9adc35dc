# n151: a job's edit was dated before what the host had built meanwhile

**How it showed.** A job edited a source by `find | xargs sed -i`, or by `make format`, and the host ran `make` before the job's files came back. The host's next `make` had nothing to do, and the product was stale. Before the last fix of [n7](n7-edit-is-missed-without-attributes.md) it was built.

**Found by** an independent tester of that fix, with random stories on the builds before and after it.

**Cause.** What may be made from a file that the job has missed is dated before that file on the host. It was enough that the job had listed a directory in which the host then made a name. So a source went beneath its own products.

**Fix.** Where the file system holds a seal, a file that the job was given keeps its time if it may be such a source (`mayBeEditBeneath`). One that no recipe has written is dated back only if all the files that the job missed are traced into it.
One that a recipe has read and then written is dated back only if the job had read a file that it missed, and has missed no product that it had not read. Compiled files are dated back as before.

**Test.** `TestTheHostsOwnTimesHideNoEdit/n151`.

**Cost.** Those files are as they were before n7's fix: if one is a product after all, histories and seals show it as out of date, and the host's own `make` does not.

## The host edits and builds
**How it showed.** A recipe edited a source in a job that had read another, and the host edited that and built meanwhile. The source was still dated back, if the products were texts or the job had read them. **Found by** the author of the first fix.

**Fix.** It keeps its time if the host has written any known product meanwhile, or after that edit any file that the job was given and has not read. The host's `make` would have built the job's file too, if that were a product.
To count new files too was tried, and left four of 2,500 seeds stale that are built (222, 318, 559 and 2424 of `TestTheLastMakeIsACleanBuildOfWhatTheHostBegan`).

**Test.** `TestWhatTheHostHasBuiltIsLeftInOrder/n151*`.

**Cost.** If that file was only a log or a second edit, a text that the job had read and a recipe has then built is as before n7's fix: jobs build it again, and the host's own `make` does not.

## Still open
The host builds a text that no job has built, and that is new or that the job has read (`test/open/n151-edit-is-dated-before-the-hosts-text`). Its `twin` has the same reads and writes, and is a product with two sources that the host edits. One needs the job's file to be
the newer, and the other the older. Before n7's fix no such file was dated back, and the reproducer shows that build leaving the twin stale instead. Both hold only if the host's own files are given other times, which nothing does.
