# y3: the host's rename ended a watch

**Found by** a model that tested builds and everyday tools at 0b1bbdee.

**Showed** The host rotated a log that a job watched. The job was told that it was deleted, and lost the watch. Moves between directories had no `IN_MOVED_FROM`.

**Cause** The loss of the last name that the chip knew counted as the file's end, and moves were paired within one directory.

**Fix** Moves are paired over a whole batch of listings. A watched file that was moved to an unknown place is traced, and keeps its inode meanwhile.

**Tests** `TestAWatchIsToldWhatTheHostDoesToNames`, which plays each story on Linux too, under `run` and `riscv64`.

**Cost** The server may search the folder for a watched file that has moved.
