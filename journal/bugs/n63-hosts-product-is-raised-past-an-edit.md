# n63: what the host had built was shown as newer than a source that a job had edited since

**How it showed.** The host built `build/` from `src/`. A job that was given only `src/` edited a file. The next job had both, and its make said "up to date", also of an ELF file. Linux builds it.
**Found by** a tester of the record of reads, with random stories on folders that the host had built, and then on a real chip.

**Cause.** The host's products were new to the history of `build/`, and so counted as edits. Edits were raised above the outputs of all the job's folders, and the edited source was one.

**Fix.** A file that the clock has dated needs no raising if it is newer than all that was written by the jobs which had its folder (`inPlace`), unless the host's clock has been set back or another file has been raised past it.

**Test.** `TestNoEditIsLostToMake/n63`.

**Cost.** None in time. Of 2,000 random stories that Linux builds, on folders that the host had built, 14 ended stale before and 1 after. With no record of reads it was 225 and 207:
in 7 of those the needless raise used to cover a wrong guess about jobs that overlapped, or about another store's (see [e2](e2-edit-in-another-folder-is-missed.md)).
