# br2: `fstat` of a stream differs from `stat` of its name

**Found by** a model that tested the clients at 1ab65d8f. 0.2.0 has it too.

**Shows** With stdin a file, `fstat(0)` gives one link where there are two, and the job's start as ctime. After `chmod 600 out`, `fstat` of a stdout that is `out` still gives 644.

**Cause** A stream's stat gets only mode, device, inode and mtime from the client, and the mode only at the start.

**Fix** Each answer of the client's has mode, links and all three times. Once the job has used the stream's name, the host is first shown the job's changes.

**Test** `TestAStreamHasTheAttributesOfItsName`.

**Cost** One more round trip in each `fstat` of such a stream.
