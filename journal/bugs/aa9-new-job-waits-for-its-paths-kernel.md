# aa9: a new job waited for the blocked kernel that its folder's path hashed to

**Found by** a model that tested the core on many hosts at 0b1bbdee.

**How it showed.** With one kernel of eight blocked, `exec --dir` never started in one folder of eight, though `--mount` of the same folder did.

**Cause.** A job claims its path at the kernel that the path hashes to, and had no other way.

**Fix.** Once that kernel has been silent for seven seconds the path counts as taken, so the folder gets one with its own number. That needs no claim.

**Test.** `TestAJobStartsThoughTheHomeOfItsPathIsBlocked`.

**Cost.** Such a job starts late, and `pwd` shows the other path.
