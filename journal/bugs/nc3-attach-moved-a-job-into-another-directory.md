# nc3: `attach` moved a job into another machine's directory of the same path

**How it showed.** The job's host was down, and somebody attached on another with a checkout at that path. The job removed and overwrote files there, with status 0.

**Found by** a model that tested upgrades and hosts after c3ad71be.

**Cause.** Whatever was at the path counted as a copy, as if `--dir` had named it. The changes of a carried job went the same way.

**Fix.** Unless the user names it, a directory is offered only if it has the job's id, on the job's machine. Otherwise `attach` says so and goes on without serving it. A carried job with changes is refused and kept. An archive does not name the machine, so there only the id counts, which a cloned disk has too.

**Test.** `TestAttachLeavesAnotherDirectoryAtTheJobsPathAlone` and `TestCarriedChangesGoOnlyToTheJobsOwnFolder`.

**Cost.** A folder that has been restored from a copy needs `attach --dir`.
