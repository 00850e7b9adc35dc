# an4: a job's limits did not hold while another client served its folder

**Found by** a model that went through what a folder's server takes from its own client, on 0b1bbdee.

**Showed** Two clients with `--connect` named one folder. The second's job read a key that lay there, and removed its own `--report`.

**Cause** A server guarded only the names of its own process's commands.

**Fix** The limits go with the job's mount, and the gateway gives those of all jobs to whichever server it has, before a job's first Check.

**Test** `TestAJobsLimitsHoldThoughAnotherClientServesItsFolder`.

**Cost** The limits are logged with each job's start, and sent to the server when they change.
