# dc1: a process that had outlived its job lost a confirmed write with its server

**Found by** a model that read when the gateway forgets a folder, while it made [jobs wait](../no-server-no-progress.md).

**Showed** The folder's server was one that nothing restarts. It was killed before the process's first write had been flushed. That write and all later ones succeeded, and reached no host.

**Cause** Such a folder was kept with no server only once a change had been recorded while it had no job.

**Fix** It is kept from when the server is told that something is still open there. The process then waits, as a job would.

**Test** `TestAProcessThatOutlivesItsJobWaitsToo`, in internal/kernel/fs.
