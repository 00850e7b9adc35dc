# N3: SQLite in WAL mode found its database corrupt beside a job

**Found by** a model that listed the limits of the manual of 0.4.0, and shown by the one that mended it.

**Showed** A job and a program of the host's each made small transactions on one database for 8 s. In 4 runs of 8 the host's ended with "database disk image is malformed", "file is not a database" or an I/O error. The job's status was 0.

**Cause** Readers go on beside a writer, through the index in `NAME-shm` that all map. The job's stores to that, and its writes to the log, reach the host page by page and in no order, so a reader there met half of them.

**Fix** Both sides are whole once a lock has passed. So on the host, a job's read lock in that index also covers the locks for writing and for checkpoints, and its write lock covers all (`shared_index.go`). SQLite waits for those by itself.

| option | verdict |
|---|---|
| Refuse a shared mapping of a file that the host has mapped | It misses a program that comes later, and fails every use in turn |
| Make the job's lock of being in use exclusive | An idle connection of the host's, as in an editor, would shut the job out |
| **Transactions take turns** | Chosen. All of 9 such runs were right |

**Test** `TestTheHostAndAJobTakeTurnsAtSQLitesIndex`.

**Cost** A writer waits for the other side's readers, as with a rollback journal. Beside the host's writer the job made 39 to 145 transactions, for 5 to 125 before. Among jobs of one server nothing changes.

**Left** It knows SQLite by the file's name and the locks' places. Another program that shares a mapping with no lock, as LMDB's readers do, is not protected.
