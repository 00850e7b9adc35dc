# n73: a copy-back was refused for a file that the job's folder still had

**How it showed.** A job renamed a file, or changed its mode, and every store lost its copy. None of the job's files came back until the folder had been taken in again.

**Found by** a tester of many hosts.

**Cause.** Content that a job has not changed was only read from the stores.

**Fix.** If they cannot give it, it is copied from a file of the same folder that had it when that was taken in, and checked by its hash. If that has changed too, the copy-back is refused as before.

**Test.** `TestAFileThatTheStoresHaveLostComesBackFromTheFolder`.

**Cost.** None.
