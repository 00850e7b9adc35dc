# s16: a read-only mount could be written after the host had moved it

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Showed** With `--dir . --mount src:ro`, the host did `mv src src.old; mkdir src`. The job overwrote `src.old/a`, and still found the old directory at `src`.

**Cause** A mount was tied to a name. The host can move a mount point, though no job can.

**Fix** A mount in a live folder is tied to the directory that it hides (`Mount.Point`), as on Linux. If that is removed or leaves the folder, the name stays covered.

**Tests** `TestAMountGoesWithTheDirectoryThatTheHostMoves`.

**Cost** A walk through such a mount looks up one more name.
