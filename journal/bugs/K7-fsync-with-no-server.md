# K7: `fsync` succeeded while the server was restarting

**Found by** a model that listed what the documents and the journal admitted at 0b1bbdee.

**Showed** With no server, `fsync`, `msync`, `sync` and a write with `O_DSYNC` returned with the bytes only on the chip. `msync` did so even after the disk had failed.

**Cause** No server was taken to mean that none would come.

**Fix** They [wait while one is expected](../waiting-for-a-folders-server.md). A signal restarts the call, but fails such a write with `EIO`, since that must not be made twice.

**Test** `TestAnFsyncWaitsForAServerThatIsExpected`.

**Cost** As for [K21](K21-a-name-is-won-with-no-server.md).
