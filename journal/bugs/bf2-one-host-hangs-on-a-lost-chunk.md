# bf2: with a lost chunk, `up` hung on a chip of one `rookery host`, and `export` blamed the network

**Found by** a model that tested the operator's tools at 8e51c2cd.

**Cause** The fix of [ar3](ar3-give-up-hangs-on-a-lost-chunk.md) left out every chip with named hosts, though with only one no other can come back. And a waiting command knew no cause but the network or a slow disk if every instance answered.

**Fix** The wait ends on such a chip too. The host says the same once, and goes on waiting. A command that waits names what an instance lacks.

**No bug** `export` still waits, as any reader of that file does: the chunk may be put back.

**Tests** `TestAOneHostChipTellsOfALostChunk`, `TestAHoldupNamesWhatADiskLacks`.

**Cost** None.
