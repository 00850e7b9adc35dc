# e23: overlapping jobs left a stale output

**How it showed.** One job rewrote a source while another built from its old copy. Or a second job was taking the folder in when the first ended.

**Found by** the search for bugs at a93e484.

**Cause.** A missed change counted only if no job had made it. And a scan replaced a history that had been written since it began.

**Fix.** The outputs of two jobs that missed each other are ordered by when their names were first made, sources last (`interleave`). A scan is made again if a history or seal has changed meanwhile, the third time under the lock (`review`).
Of the names that were there before the first job, the compiled files count as the last made.
No order of times can make each of two files newer than the other, so where the age of the names misleads, this is still a guess: see the limits in docs/time.md.

**Test.** `TestNoEditIsLostToMake/e23`, and `TestTheLastMakeIsACleanBuild`. `TestAScanDoesNotUndoWhatAJobHasNotedMeanwhile`.

**Cost.** After jobs that overlapped in a folder, make may build some of their outputs again. See also [e2](e2-edit-in-another-folder-is-missed.md).

If two overlapping jobs rewrote a source and a file that is made from it, and the file's name was the older, the source was shown as the older. Now what each job had read goes before the age of the names (`sourcesFirst`): see [e2](e2-edit-in-another-folder-is-missed.md).

That left it stale where the job that edits had read the product too. See [e2](e2-edit-in-another-folder-is-missed.md#reads-by-thread) for the fix.
