# sa4: a server that a job had left missed the host's edits

**Found by** a model that tested live folders at c3ad71be.

**How it showed.** After events for 70,000 names between two jobs, a build server that an earlier job had left saw an old time for its source. Later jobs got stale builds with status 0.

**Cause.** The folder's server became idle with the last job, though it had been told that a process was left. It forgot which directories were in use, stopped looking at what has no events, and closed the descriptors of open files.
The process never lists a directory again, since its mount is old.

**Fix.** A server is idle only when no process may use the folder. `Idle` with `InUse` ends only the jobs' limits and the retained files. A job with only read-only folders now counts its leftovers too.
Such a server used to take a new job's mounts when it rested. It now makes way for a new server, if a job needs other mounts.

**Test.** `TestAServerThatAJobHasLeftSeesTheHostsEdits`.

**Cost.** While a job's process lives, its folders' disks cannot be unmounted, and their server polls as for a job, for at most 2% of a core.
