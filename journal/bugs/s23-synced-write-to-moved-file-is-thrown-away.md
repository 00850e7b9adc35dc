# s23: synced writes to a moved file were thrown away

**Found by** a model that tested live folders and their clients at 0b1bbdee.

**Showed** The host moved `logs/N` to a directory that the job had not listed, within 50 ms of the job's open. `write`, `fsync` and `close` returned 0, and the bytes were in no file.

**Cause** A kernel told of an open only after a moment. By then the server could not find the file, the gateway took it for removed, and its changes had no path.

**Fix** An open returns only once the server has a descriptor of the file, and starts again if the name has gone by then. `O_TRUNC` comes after that, and the last changes go before the close. A new server, which has no descriptor, searches the folder for the file's id.
If bytes still reach no file, `fsync` fails with `EIO`. See [the design](../when-a-cached-name-is-valid.md).

**Tests** `TestAFileIsTheSameFromTheMomentThatItIsOpened`, `TestAnOpenFailsOrKeepsItsFileWheneverTheHostMovesIt`, `TestAFileThatNoServerHeldIsSearchedFor`, and the model `spec/opens`.

**Cost** A round trip to the host for each open of a file or directory that is not open already, also if its bytes are cached. Reading a cached file took no message. A line that a script appends costs the gateway three messages, and cost it one.
