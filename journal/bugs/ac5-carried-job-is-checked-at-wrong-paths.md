# ac5: a carried job was checked at the wrong paths

**How it showed.** A carried job that had renamed files got false conflicts, and missed real ones.

**Found by** a model that tested the operator's tools at 0b1bbdee.

**Cause.** A `Use` has the path that the file had at the job's end, and was checked before the job's renames were made.

**Fix.** The client undoes the journal's renames and links first. That is done at `attach`, so it also mends archives of 0.2.0.

**Test.** `TestWhatACarriedJobUsedIsFoundUnderTheHostsNames`.

**Cost.** `attach` reads a job that has any `Use` twice.
