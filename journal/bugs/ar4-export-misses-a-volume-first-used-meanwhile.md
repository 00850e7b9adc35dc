# ar4: an export lacked a file that had moved into an unused volume

**How it showed.** A job that began with the export moved `/root/f` into a volume that no job had had. The status was 0, and the archive had the file nowhere. The same held for a new volume, and for the new job's own `/job`.

**Found by** a model that tested the operator's tools at 6d5399bb.

**Cause.** Jobs and volumes were listed before the chip's files, and never again.

**Fix.** One rule, in `backup/moment.go`: every part is looked at before any is read, and again once it has been read. Jobs and volumes are now listed after the first listing of the chip's files, when nothing has been written. The export waits for a new job, and begins again if other volumes are in use. That works for a pipe too.

**Not chosen.** Beginning again for every new job. On a busy chip that would need two gaps between jobs at the right distance. Listing the volumes again at the end would miss the new job.

**Tests.** `TestAnExportFollowsFilesThatMoveAsItBegins`.

**Cost.** A second list of jobs and volumes. An export also waits for a job that begins while it lists the files.
