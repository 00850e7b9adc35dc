# ak15: on a full disk, reading a stored file through a mapping got the reader killed

**How it showed.** With `--host-memory 200MiB` and a disk that files had filled, a process that only read a mapping of 300 MiB ended with 137.

**Found by** a model that read the chip's own files at 0b1bbdee.

**Cause.** Thawed pages left memory only by being stored again, and nothing is stored on a full disk, though these needed no room.

**Fix.** `dropThawed` frees the frames whose bytes the disk has already.

**Test.** `TestAStoredFileCanBeMappedOnAFullDisk`, which failed before.

**Cost.** None.
