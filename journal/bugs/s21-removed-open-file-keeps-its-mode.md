# s21: a removed open file kept its mode

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Showed** The host removed a file that a job had open, and gave it another mode. The job's `fstat` never showed that.

**Cause** For a file with no name the server sent only a version, and only after a write.

**Fix** It sends the whole status whenever the ctime has moved. A new ctime alone does not drop the chip's bytes, which may be the last copy.

**Tests** `TestAnOpenFileThatHasLeftItsFolderIsStillTheHosts`, which plays each story on Linux too.

**Cost** None.
