# i2: `--report` panicked after a job that slept once or twice

**How it showed.** The job succeeded, and the command then died with "index out of range [-1]" and status 2.

**Found by** the search for bugs at a93e484.

**Cause.** With few sleeps, their doubt is left as it is while the others are taken the other way. To weigh one of those others then needed a playing that lacks two doubts, and there was none.

**Fix.** Those five playings are in the list. Any other panic in the model becomes `ErrModel`: the command says that there is no report, and keeps the job's status.

**Test.** `TestEverySetOfDoubtsHasItsPlayings`, with all 128 sets, and `TestAFailureOfTheModelIsOnlyAnError`, in internal/insight.

**Cost.** Each part of a long job that has doubted sleeps is played in up to 21 ways, where it was 16.
