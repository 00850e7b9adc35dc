# s8: an open file went stale when its directory left

**Found by** a model that tested live folders at 0b1bbdee.

**Showed** After `rm -r logs` or `mv logs ..` on the host, a job's descriptor of `logs/log` showed none of the host's later appends.

**Cause** A directory that has left keeps its names on the chip, and the gateway took the server's news of a held file only if that had no name at all.

**Fix** One test, `hasLeft`, says whether a file has no name in any folder, and each such place asks it. The server reports every held file that no listing tells of.

**Tests** `TestAnOpenFileThatHasLeftItsFolderIsStillTheHosts`, which plays each story on Linux too.

**Cost** None.
