# n8: another store showed a job's edit as older than what the host had built

**How it showed.** The host built a folder, and a job edited a source. Any other file was given an old time, and the next job came through another store. Linux's make builds the edit, and the job's did not.

**Found by** a tester of the fixes for stale builds.

**Cause, fix and cost.** Those of [n5](n5-another-store-prefers-an-old-output.md): the source sank with the outputs, beneath the host's objects.

**Test.** `TestNoEditIsLostToMake/another_store_leaves_a_job's_edit_newer_than_what_the_host_compiled`.

For a product of the host's that is no ELF file or library, see [e2](e2-edit-in-another-folder-is-missed.md#reads-by-thread). An edit by a pipeline is still open, in a job that has read the file with the old time.
