# ra1: a job's lock ended at `down`, and the job then overwrote the host's update

**How it showed.** A job read a count under a lock. At `down`, a restart of the host or the death of a background server, a program of the host's got the lock and added 100. The job went on and wrote 1. The status was 125, and no copy was kept.

**Found by** a model that tested live folders at c3ad71be.

**Cause.** Only the supervisor held the locks for the next server. A lost lock was taken again, and only reported at the job's end.

**Fix.** A process of their own keeps the locks, and a job that has lost one all the same is killed before it can use its folders: see [kept-locks.md](../kept-locks.md).

**Test.** `TestALockOutlastsItsServer`, `TestALockOutlastsDownAndItsKeeper`, `TestAJobThatHasLostItsLockIsStopped`, `TestALockEndsWithAJobThatIsDiscardedWhileItsFolderIsAway`, `TestAKeeperPassesALockOnAndEndsWhenItIsUnwanted` and `spec/keptlocks`.

**Cost.** One more process for each folder whose jobs have taken a lock. A reboot of the folder's machine kills the jobs that held one.
