# cb1: an open file lost its bytes when a job removed it

**Showed** With no fault. A job made a file in a folder and kept it open. The host changed its mode or appended to it, and the job removed it. A read of the descriptor then gave `ESTALE`. 146cbe8f has it.

**Found by** a model that ran random calls beside Linux, in one story of about 85.

**Cause** The host's change leaves the inode without its bytes until somebody reads. A removed file that a guest has made keeps its record only in that case, and the gateway looked for it among its own inodes. But such a file is homed where it was made.
Sixteen short scripts had passed first, since a job with a folder starts on the gateway.

**Fix** The answer to a refresh says whether the inode lacks its bytes, and the gateway remembers that. The file is then kept as one of the host's is.

**Test** `TestARemovedFileKeepsTheBytesThatOnlyTheHostHas`.

**Cost** A flag in that answer.

**Not looked into** A removal that overtakes the answer, and the three other callers of `isUnfetched`, which follow a lost server or a refused change and have the same blind spot. The new flag cannot simply serve them: a guest's truncation leaves it set, and `doWithout` would then let the host's version replace the chip's.
All of those were real, and [cf1](cf1-the-gateway-guesses-who-has-the-bytes.md) has replaced the flag.
