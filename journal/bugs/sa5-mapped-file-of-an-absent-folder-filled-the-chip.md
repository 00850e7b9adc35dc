# sa5: stores to a mapped file of an absent folder filled the chip

**Showed** With the folder's server paused, counters in a mapped file of 4 MiB got another job killed within 45 s.

**Found by** a model that tested live folders at c3ad71be.

**Cause** A full journal held flushes back only while it had a server. Without one, every 200 ms added another copy of each changed page.

**Fix** The gateway tells the file's home that the journal is full and has no server. The home then goes on only for somebody who waits for that flush, as a close or an export does, and only while there is room.

**Test** `TestStoresDoNotPileUpWhileAFolderIsAway`.

**Cost** One small message each 200 ms for each such file, while the folder is away.
