# n152: what was built from an unfinished file passed for built from the old one

**How it showed.** A job left a process that was still writing `src`, and ran `make`. The folder kept the old `src`, and got the `out` that was made from the new one. Every later `make` said "up to date". Before the last fix of [n66](n66-idle-servers-file-is-dated-1970.md) the two agreed.

**Found by** an independent tester of that fix.

**Cause.** The unfinished file was put aside, and what had been made from it was not.

**Fix.** If the job has read such a file, all that its recipes wrote from then on is dated 1970, and the user is told (`setUnfinishedAside`). That leaves out a file which the job had read before it wrote it, since that may be a source.

**Test.** `TestAnUnfinishedFileHidesNothingFromMake/n152`.

**Cost.** After such a job `make` builds those files again, whether or not the unfinished one went into them.

## Files that may be sources
**How it showed.** That fix left three stories stale: a product that no recipe wrote, one that the job had read first, and a source that a recipe wrote without reading it. **Found by** a review of this journal.

**Cause.** It gave each file a time, and so had to guess whether that was a source or a product.

**Fix.** No guess is needed if the file does not come in. All that the job may have made from the unfinished file is put aside as that is, as `NAME.rookery`, and the user is told of each.
Only what a recipe has compiled, or written under a new name, is still dated 1970. A file that is traced to other inputs, or has only been moved, comes back as before.

**Test.** `TestNothingPassesForMadeFromTheFileThatTheHostKeeps`.

**Cost.** After such a job, whose status is not 0 ([n212](n212-results-are-set-aside-with-status-0.md)), more files are beside their places. Nothing is lost.
