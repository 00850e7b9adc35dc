# n233: a failed copy-back left a hidden file that filled the disk

**How it showed.** The host had another file system mounted inside a job's folder, and a file of the job's did not fit there. The part that did fit stayed, as `.rookery-incoming-N-M`, and nothing named it.
The user made room, and `attach` failed all the same. Each try left another.

**Found by** a tester of the clients.

**Cause.** Such a file is copied to a hidden name beside its place. Only that of a client that had been killed was ever removed.

**Fix.** A copy that has not got its name is removed at once. The staging folder, or the chip, still has the file.

**Test.** `TestACopyThatDoesNotFitAnInnerMountIsRemoved`, in internal/client.

**Cost.** None.

An independent attack failed the calls of clients that wrote to inner mounts, and found that the staging folders piled up instead: [n247](n247-attach-leaves-a-failed-clients-files.md).
