# od4: nothing ended the process that kept a path

**Found by** a model that tested the fixes of what a job leaves running.

**How it showed.** A job left an idle daemon, and the host made its folder anew. Every later `--mount` was refused, and `kill` knew no such job.

**Cause.** A collected job's processes keep its claims, and no command referred to them.

**Fix.** `rookery kill JOB` ends what a collected job and its visitors have left with its folders, and the refusal says so.
The refusal stays. A daemon that works in `/` and has no file open may be a compile server that is given paths, so it cannot be told from an ssh-agent.

**Test.** `TestKillEndsWhatKeepsAPath`.

**Cost.** None.

**Left.** On Linux the daemon would find the new folder at the path. That needs its mount to be bound anew. `kill --all` ends only jobs that are listed.
