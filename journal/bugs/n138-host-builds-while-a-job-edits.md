# n138: what the host built while a job edited was newer than the edit

**How it showed.** A job edited a source, and before its files came back the host ran make. Every later make said "up to date", also of an ELF file.
**Found by** the seeds of `TestTheLastMakeIsACleanBuildOfWhatTheHostBegan`.

**Cause.** All that a job has missed is made newer than all that it wrote, and the host's product was made from the old source.

**Fix.** If what it has missed is compiled, or has been built by a job, its edits are made newer than that, on the host too (`keepEditsAhead`). An edit is a file that no recipe has written, and that is made from nothing which the job has missed.

**Test.** `TestNoEditIsTakenForAProduct/the_host_builds_while_a_job_edits`, and seed 290 of that test.

**Cost.** Such an edit is dated at its arrival, so make builds again what the job had made from it.

Still open: any other product. It is the third pair in [e2](e2-edit-in-another-folder-is-missed.md#still-open).
