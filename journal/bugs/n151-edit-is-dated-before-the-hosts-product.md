# n151: a job's edit was dated before what the host had built meanwhile

**How it showed.** A job edited a source by `find | xargs sed -i`, or by `make format`, and the host ran `make` before the job's files came back. The host's next `make` had nothing to do, and the product was stale. Before the last fix of [n7](n7-edit-is-missed-without-attributes.md) it was built.

**Found by** an independent tester of that fix, with random stories on the builds before and after it.

**Cause.** What may be made from a file that the job has missed is dated before that file on the host. It was enough that the job had listed a directory in which the host then made a name. So a source went beneath its own products.

**Fix.** Where the file system holds a seal, a file that the job was given keeps its time if it may be such a source (`mayBeEditBeneath`). One that no recipe has written is dated back only if all the files that the job missed are traced into it.
One that a recipe has read and then written is dated back only if the job had read a file that it missed, and has missed no product that it had not read. Compiled files are dated back as before.

**Test.** `TestTheHostsOwnTimesHideNoEdit/n151`.

**Cost.** Those files are as they were before n7's fix: if one is a product after all, histories and seals show it as out of date, and the host's own `make` does not.

**Still open.** With [e2](e2-edit-in-another-folder-is-missed.md#still-open): a recipe edits a source, the job has read another that the host edits meanwhile, and the host then builds products that the job has read too, or that are not compiled and that no job has built. The source is dated before those on the host.
