# Failed write-backs

Linux tells of a failed write-back once, and takes the pages for clean. The next sync succeeds, and reads come from the cache until it drops them.
So a sync by a process that did not write the bytes proves nothing. The rescuer, chunks and the seal of `down` all relied on one ([q3](bugs/q3-rescuer-syncs-what-has-failed.md)).

| option | |
|---|---|
| Sync before a message leaves, as 0.1.0 did | It deletes the rescuer and the rollback, and gives up what [the new commit](the-new-commit.md) gained. Chunks would still need a rule |
| Note in the memo that a sync has begun, and clear that on success | A rescuer can take the error too, and so can another rescuer at the same time. Linux may also have failed in the background, with nobody told yet |
| Always copy, and never sync another's files | Each flush would parse and write whole logs twice, and checkpoints wait while there are copies |
| Compare the whole file with the cache | It passes once the cache has dropped the bytes. And on a slow disk every coordinator would read every log |
| **Read the unsynced tail back with `O_DIRECT`, and compare it with a checksum from its writer** | Chosen. It rests on nothing that Linux remembers. The memo has the tail's place and sum, so the read is about 1 MiB at most |

With no memo the rescuer compares the whole file with the cache. If the check fails it copies the log, as for a sync that hangs.
A copy that ends before the memo's mark is short, and the short logs of a kernel must be a minority, or output waits.

A chunk's name is its checksum, so chunks are read back in the same way. To keep each chunk's descriptor open until its sync would take one for each 4 MiB of a volume that is being copied.

## The cache is no copy
Other kernels have acted on unsynced entries. If all seats share a device, and the cache drops their tails, then the next processes find short or damaged logs with no loss of power, and so no rollback.
So each log keeps its unsynced bytes in memory, and a failed instance writes them again just before it ends. The next process reads them, and writes a new file.
That does not cover an instance that is killed in between.

## What was tried
On ext4 over a loop device on a full tmpfs, under Linux 7.3: after the one failed `fdatasync`, a cached read gave the new bytes, and a direct read gave `EIO`.
The guess that ext4 would lose a second write to the same blocks was wrong there: once the device had room, a direct read found it.
