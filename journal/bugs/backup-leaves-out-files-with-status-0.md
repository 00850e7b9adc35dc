# A backup that left out a job's own files ended with 0

**How it showed.** `export`, `up --from` and `upgrade` named the job, and ended with 0. The upgrade then said that the old chip could be removed.

**Found by** a model that read the fix of [ag3](ag3-one-job-makes-a-backup-unusable.md).

**Cause.** That fix made a note of what had been an error.

**Fix.** They still carry all else, and end with 3. An upgrade records that before its switch, so that a run which finishes an interrupted one says so too. It takes 3 from an old release's export to mean the same. `host --from` runs on, so it can only name the job.

**Tests.** `TestAnUpgradeThatLeavesFilesOutSaysSoWhenItIsFinished`. The three tests of ag3 now want 3.

**Cost.** None.
