# e23: overlapping jobs left a stale output

**How it showed.** One job rewrote a source while another built from its old copy. Or a second job was taking the folder in when the first ended.

**Cause.** A missed change counted only if no job had made it. And a scan replaced a history that had been written since it began.

**Fix.** The outputs of two jobs that missed each other are ordered by when their names were first made, sources last (`interleave`). A scan is made again if a history or seal has changed meanwhile, the third time under the lock (`review`).
Of the names that were there before the first job, the compiled files count as the last made.
No order of times can make each of two files newer than the other, so where the age of the names misleads, this is still a guess: see the limits in docs/time.md.

**Test.** `TestNoEditIsLostToMake/e23`, and `TestTheLastMakeIsACleanBuild`. `TestAScanDoesNotUndoWhatAJobHasNotedMeanwhile`.

**Cost.** After jobs that overlapped in a folder, make may build some of their outputs again. See also [e2](e2-edit-in-another-folder-is-missed.md).

Still open: if two overlapping jobs rewrite a source and a file that is made from it, and the file's name is the older, the source is shown as the older, and make leaves the file stale.
That is mended for an ELF file or a library that the host built. For the rest, the two jobs look alike from outside, and only a record of what each has read could tell.
