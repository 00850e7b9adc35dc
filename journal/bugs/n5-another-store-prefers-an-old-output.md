# n5: another store showed an old output as newer than a source that a job had rewritten

**How it showed.** A job edited a source and built it. An old output was put back, and the next job came through another store. Its make did nothing.

**Found by** a tester of the fixes for stale builds.

**Cause.** A seal knows the source as an output, and not the file that was put back. All outputs were shown as older than all else.

**Fix.** A compiled file that the seal does not cover goes beneath the outputs that may be sources, and above the rest (`sinkOutputs`).

**Test.** `TestNoEditIsLostToMake/an_object_is_put_back_after_another_store's_job_has_edited_its_source`.

**Cost.** When a seal raises a doubt in a folder whose sources jobs have rewritten, the first bytes of its files are read, and the host's objects are built again too.

For an output that is no ELF file or library, the seal now lists what the rewritten source was made from, and that goes only beneath those of them that have changed (`spare`): see [e2](e2-edit-in-another-folder-is-missed.md).

That left it stale where the job had read the product before it rewrote the source. See [e2](e2-edit-in-another-folder-is-missed.md#reads-by-thread) for the fix, and for an edit by a pipeline, which is still open.
