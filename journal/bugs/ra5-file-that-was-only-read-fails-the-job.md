# ra5: a killed server failed a job that only read a file

**Showed** The host saved a file anew while the server was dead, and a job that had it open for reading ended with 125. A write to an open file that the host had removed gave `ESTALE`.

**Found by** a model that tested live folders at c3ad71be.

**Cause** The descriptor of a file with no name went with its server, so nobody could tell who else had it, or fetch its bytes.

**Fix** A keeper has a copy of every descriptor that a server holds: [kept-files.md](../kept-files.md).

**Tests** `TestOpenFilesOutlastTheirServers`, `TestTheUsersOfARemovedFileAreKnownAtOnce`.

**Cost** See [kept-files.md](../kept-files.md).

**What is left** The old outcome follows `down`, a reboot, and the loss of both processes. So it does for a file that was opened for reading, with no word to the host, in the last 50 ms.
