# A small process is killed on a full disk

**Open.** In one whole run of the tests at 63c83b5a, `TestWhatOutlivesProcessesCannotFillTheDisk/attributes` failed.
Extended attributes had filled a disk of 100 MB, and a `cat` of 40 MiB then ended with status 137. The test is unchanged, and can fail again.

To find the cause we ran it at least 37 more times beside that run, and it passed each time. The test does not keep the job's messages, so these are guesses:
- The kill came from `relieveDisk`, since the log was about to fill the disk and no checkpoint seemed to fit.
- `streamRoom` (f59ffb74) lets a log under a stream grow by up to a 128th of the free room more, which may have used up a margin.

Nothing was changed, since no fix could have been checked without a way to repeat it.
