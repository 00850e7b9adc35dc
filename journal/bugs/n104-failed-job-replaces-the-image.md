# n104: `--save-image` replaced the image, though the job's input was cut
**How it showed.** A client was killed in the middle of a job's input, and `attach` had no more. It ended with 125 and "do not trust what it made", but the good image of that name had been replaced. So it was with a stdin that could not be read.

**Found by** an independent tester.

**Cause.** `saveImage` went by the guest's status. Lost input makes the status 125 only later.

**Fix.** It also passes, with a note, if the input was cut. That is known before the job is told of the end.

**Test.** `TestAJobWhoseInputWasCutSavesNoImage`. **Cost.** None.
