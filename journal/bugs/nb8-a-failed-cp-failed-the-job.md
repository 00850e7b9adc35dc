# nb8: a `cp` that did not fit failed the job

**Showed** The job, and each later `exec --in`, ended with 125 and named a draft that no longer existed.

**Found by** a model that tested the unchanged programs at c3ad71be.

**Cause** A job and its visitors share their mounts, and so a folder's report.

**Fix** A copy tells the chip how its drafts' names begin, and a problem about such a name is that copy's alone. It syncs each draft before the rename, so a refused file never gets a name that the job could use. A problem that only mentions a draft, as the place of rescued bytes, still reaches the job.

**Test** `TestACopyThatDoesNotFitFailsAlone`.

**Cost** An `open`, an `fsync` and a `close` for each file that is copied in. 1,500 small files into a folder took 22 s, and 14 to 17 s before, on a crowded host; into `/tmp` no change showed.

**Left** The refused draft's copy stays in `rookery-results-*`. A directory that the host refuses still fails the job too.
