# n136: what the host had built was raised past an edit by a history that had not seen it

**How it showed.** A job edited a source in a folder that the host had built. A later job had other folders, or another store, and its make did nothing, also for an ELF file. Linux builds it.
**Found by** the seeds of `TestTheLastMakeIsACleanBuildOfWhatTheHostBegan`.

**Cause.** That of [n63](n63-hosts-product-is-raised-past-an-edit.md), by three more ways. A store whose client was cut off knew only the job's outputs, and took all else for edits. A source in another folder that had been raised counted as a reason to raise.
And so did an output of a job with other folders, which had seen the product as it is.

**Fix.** `Expect` notes all that the job was given. `inPlace` heeds only outputs that were raised, and only files that are as its history left them.

**Test.** Seeds 4281, 2273 and 400 of that test.

**Cost.** `Expect` looks up each name of the job's folders.
