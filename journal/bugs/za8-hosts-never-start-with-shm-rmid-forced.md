# za8: hosts never started with `kernel.shm_rmid_forced`

**Showed** A chip of three hosts never started, and nothing said why.

**Found by** a model that tested the unchanged programs before 0.5.0.

**Cause** With that setting a segment ends at its last detach. The owner promised its supervisor a segment that had gone, the supervisor ended, and the owner started another, for ever. A hidden `/proc/sysvipc` did the same.

**Fix** The owner looks for a new segment as the supervisor will. If it is not found, the memos are files, as where `shmget` fails. To keep the segment attached would gain nothing, since it would still end with the host.

**Tests** `TestMemosAreFilesWhereNoSegmentLasts`.

**Cost** On such a host a memo does not outlast its `rookery host`, so a recovery may wait for every seat, as after a reboot.
