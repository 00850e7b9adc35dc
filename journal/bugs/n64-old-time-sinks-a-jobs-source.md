# n64: an old time on one file hid a job's edit of another

**How it showed.** A job added a source, the host built from it, and a job edited it. Then a job dated an unrelated file 2001. The next job saw the source dated 2000, and its make did nothing, also for an ELF file. Linux builds it.
**Found by** a tester of the record of reads, who was asked why jobs saw such times.

**Cause.** The source was born after the other file, and so sank beneath that as an output ([a3](a3-backdated-edit-is-not-built.md)). What the host had built sank along only with sources that the host had first made.
The record of reads had a like hole: a file was spared as the source of the changed one, while its own source sank beneath it.

**Fix.** What the host has compiled since a job first made a sinking file sinks with that (`madeOnHost`). A job's file does not sink at all if the host may have built from it and its inputs show that it is not made from the changed one.
And the inputs of a file that is spared are spared too (`kinOf`).

**Test.** `TestNoEditIsLostToMake/n64`.

**Cost.** After an old time, make may build more of the host's objects again.

That left stale a product of the host's that is not compiled, where the job that edited the source had read the file that gets the old time. See [e2](e2-edit-in-another-folder-is-missed.md#reads-by-thread) for the fix.

Still open: the same for an edit by a pipeline. The proof is there.
