# ya1: a full store failed a read of a sound file

**Showed** While another program filled the store's disk, a job's `open` of a sound file gave `ENOSPC`. With the store's objects removed in a loop, one gave `ENOENT`.

**Found by** a model that tested live folders at c3ad71be.

**Cause** A failure of the store became the error of each file that was being fetched. A first fix only turned `ENOENT` into `EIO`, since to wait would hang a job whose files can never fit.

**Fix** An errno comes only from the file. Where a copy fails, the server reads the file again to see whose failure that is. Any of the store's is a setback: the gateway asks again, `jobs` shows the wait, and the client says why at once.

The store always leaves some of its disk free. So a disk with under 1 MiB has been filled by another program, and the job waits with no bound. With more, the file itself does not fit, and after 30 s the caller's job is killed with 125.
The retry is the gateway's and not the server's, so that a signal ends it and the server goes on with other jobs.

**Tests** `TestAJobWaitsForAFullDiskThatIsNotItsFolders`, `TestAFailureOfTheStoreIsNotTheFiles`, `TestAHostsOwnFoldersLeaveSomethingForTheLogs`.

**Cost** A job whose file cannot fit learns that after 30 s, and not at once.

**What is left** A disk of another host's, or one that is nearly and not quite full, gets only those 30 s.
