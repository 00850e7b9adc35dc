# ld4: `shm_lpid` names an earlier user

**How it showed.** `TestMounts/pids_watched` failed with seed 176, which is beyond the usual ones. After a child's exit had been waited for, the segment's last user was not the child.

**Found by** a model that ran more seeds after a change to mounts, at 2f8c38df.

**Cause,** by reading. Each kernel reports attachments to the segment's home afterwards, and the home kept the pid of the report that came last. A fork's can come after that of the exit, from another kernel.

**Fix.** It keeps the pid of the report that was made last.

**Test.** `TestASegmentNamesItsLastUserWhicheverReportComesFirst`. That seed passes.
