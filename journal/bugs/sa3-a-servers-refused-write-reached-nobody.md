# sa3: what the host refused of a build server reached nobody

**Found by** a model that tested live folders at c3ad71be.

**How it showed.** A server that an earlier job had left wrote a product for a later one, to a disk with no room. That job ended with 0, and the product was cut.

**Cause.** The server wrote with the mount of its own job, and `report` dropped whatever was for a mount that had gone.

**Fix.** A Problem of such a process reaches some job (fs/folder_stragglers.go). Once its own job has had its last report, it goes to the jobs that have the folder or an overlapping one, or else to the next.
That is in `report`, so it holds for conflicts and lost locks too. A job's last sync first syncs the overlapping folders that have such processes.

The test found three more faults.
- A refusal held for a mount until that ended, and so for a server for good. It now ends with the jobs that heard of it, or when the server empties the file.
- The first try at that took the rescue's own truncation for the server's, and made false conflicts.
- A server that was idle kept the descriptors of versions that it had reported since, and so the room of removed files.

**Test.** `TestALaterJobHearsWhatTheHostHasRefusedOfAServer`.

**Cost.** The chip cannot tell for whom a server works, so a job that only shares the folder fails too. While the server's own job still runs, only that job is told.
