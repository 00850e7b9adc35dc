# ai1: the watch of a file that was moved and removed never ended

**Found by** a model that tried to break the fixes of live folders, before their release.

**Showed** The host saved a file as vim does: `mv f f~`, a new `f`, `rm f~`. A job's watch got only `IN_MOVE_SELF`, and waited for ever.

**Cause** The fix of [y3](y3-hosts-rename-ends-a-watch.md) traces a moved file, and told nobody if it found none.

**Fix** The watch then ends as for a removal. So it does for a file that has left the folder, unless the job has it open, since nothing would tell of it again.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`.

**Cost** None.
