# sa10: a server took a later job's path for its own old folder

**Found by** a model that tested live folders at c3ad71be.

**How it showed.** A tree was moved aside and copied back. A compile server that an earlier job had left built in the old one, and the later job ended with 0. With a fresh checkout both waited for ever.

**Cause.** A job's claim of its path ended with the job, and its processes kept the mount. The wait came of the folder's server, which had closed the top and found another directory at its path.

**Fix.** What a job and its visitors leave running keeps its claims. It is watched from the job's end, with pauses that double from 0.1 to 10 s. The server keeps the top open ([sa4](sa4-a-server-that-a-job-left-missed-edits.md)).
Any census used to end the hold of a standstill, as that of a volume's leftovers could. Now only the standstill's own does.

**Test.** `TestAServerThatAJobHasLeftKeepsItsPath`.

**Cost.** A `--dir` may be displaced for up to 10 s after the old folder's last process has ended.

**Left.** If the folder is replaced while it has no server, as between `down` and `up`, the process's calls in the old one wait. To fail them would lose its writes to a folder that has only been moved.
