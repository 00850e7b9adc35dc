# e18: a report was written through a job's link
**Showed:** with `--report`, `--stats` or `--profile` in its folder, a job put a link at that name, and the report went through it over a file outside.
Also (x1), `--stats /dev/stdout >file` wrote over the job's output, and `--stats` to a FIFO delivered nothing.

**Cause:** the file was made before the job, closed, and opened again by name afterwards.

**Found by** the search for bugs at a93e484.

**Fix:** all five output flags open their file once, before the job, and write to that descriptor (`Job.CreateOutput`). The job cannot replace it, or a directory on the way. A link that is in one of the
job's writable folders already is followed only if it stays within them. A name for stdout or stderr is that stream itself.

**Tests:** `TestAReportFollowsNoLinkOfAJob`, `TestStatsGoToAStream`.

**Cost:** the user's own link out of the folder is refused too, since nothing tells it from an earlier job's. The error says to give the path that is meant.
