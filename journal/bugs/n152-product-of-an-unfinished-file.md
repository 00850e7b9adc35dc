# n152: what was built from an unfinished file passed for built from the old one

**How it showed.** A job left a process that was still writing `src`, and ran `make`. The folder kept the old `src`, and got the `out` that was made from the new one. Every later `make` said "up to date". Before the last fix of [n66](n66-idle-servers-file-is-dated-1970.md) the two agreed.

**Found by** an independent tester of that fix.

**Cause.** The unfinished file was put aside, and what had been made from it was not.

**Fix.** If the job has read such a file, all that its recipes wrote from then on is dated 1970, and the user is told (`setUnfinishedAside`). That leaves out a file which the job had read before it wrote it, since that may be a source.

**Test.** `TestAnUnfinishedFileHidesNothingFromMake/n152`.

**Cost.** After such a job `make` builds those files again, whether or not the unfinished one went into them.

**Still open.** With [e2](e2-edit-in-another-folder-is-missed.md#still-open), after such a job alone: a product that no recipe wrote, or that the job had read first, keeps its time. A source that a recipe wrote without reading it is taken for a product.
