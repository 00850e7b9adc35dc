# br2: `fstat` of a stream differs from `stat` of its name

**Found by** a model that tested the clients at 1ab65d8f. 0.2.0 has it too.

**Shows** With stdin a file, `fstat(0)` gives one link where there are two, and the job's start as ctime. After `chmod 600 out`, `fstat` of a stdout that is `out` still gives 644.

**Cause** A stream's stat gets only mode, device, inode and mtime from the client, and the mode only at the start.

**Open** Not tried. `Measured` and `OutputState` could carry mode, links and ctime, which changes the clients' protocol.

**Test** `test/open/br2-fstat-of-a-stream-differs-from-its-name`.
