# n228: after a clock has been behind, jobs are told that a good product may be out of date

**How it showed.** At e572d3d, `rookery check --kernels 256 --load build,day` with seed 4092836837 said that promises 1 and 5 were broken. A round of `day` had ended with 0, but with a note that its program may be out of date. `check` takes any note for a failure, and stops.

**Found by** `rookery check`.

**Cause.** A job that starts while the host's clock is minutes behind is shown its files lowered to that date, and the history keeps those times. The fix of [n195](n195-fresh-files-are-shown-old.md) later finds an output that looks older than on the host. It rightly shows it fresh again, but takes it to have sunk beneath an edit, and says so. Before that fix the file looked ten minutes old, in silence.

**Fix.** The history marks an output that looks old only since it was lowered to the present, or since its job's clock was behind the client's (`slowClock`). It is still shown fresh, but nothing is said of it.
The mark goes as soon as it sinks for any other reason. No time is changed by this.

**Test.** `TestAClockThatWasBehindPutsNothingInDoubt`.

**Cost.** One more flag in a history's records, which earlier builds pass over.

An independent attack saw the test fail without the fix, and had this build and an earlier one take turns on a store. It found nothing.
