# n137: a source that the host had edited sank beneath the host's product

**How it showed.** The host built a folder and edited a source. A job made one product again, with the same bytes, and meanwhile a file with an old time was added. The edit was never built.
**Found by** the seeds of `TestTheLastMakeIsACleanBuildOfWhatTheHostBegan`.

**Cause.** The product sank as an output. It might be a source that the job had edited, so the host's later files sank along as its products (`madeOnHost`), and the edited source was one.

**Fix.** A file whose bytes no job has changed is no edit, and takes nothing along. Where one does, all that the host had compiled before it sinks too.

**Test.** Seed 4773 of that test, and `TestNoEditIsTakenForAProduct/n137`.

**Cost.** After an old time, make may build more of the host's objects again.

Still open: the same if the job has given the product other bytes, and what the host built from the source is not compiled. It may then be an edit, by a recipe such as `make format`, and the host's later file its product: the second pair in [e2](e2-edit-in-another-folder-is-missed.md#still-open).
