# K13: a hidden user of a job's temporary file was cut off in silence

**Found by** a model that listed what the documents and the journal admitted at 0b1bbdee.

**Showed** A job made a file and removed it, and its server died. A program of the host's, which neither a lease nor `/proc` could show, missed the job's later writes. The status was 0.

**Cause** Such a file was taken to be private, so that builds on FUSE and NFS would outlast a fault.

**Fix** Its descriptor is kept through a restart as locks are, from before the removal, so the sharing goes on. If the next server lacks it, the status is 125.
A file that the job made and removed while the folder had no server is exempt: the host never had it.

**Tests** `TestAHiddenUserOfATemporaryFileIsNotCutOffInSilence`.

**Cost** A 125 that may be false, if a job has such a file open at `down`, or when a client that serves its folder ends.
